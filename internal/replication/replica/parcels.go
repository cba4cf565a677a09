package replica

import (
	"encoding/binary"
	"slices"

	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
)

// The tail knows of a commit one hop before the head does. So a copy of what waits for an entry travels just ahead of it as
// a parcel, which is not logged (journal/the-tail-sends.md).
//
//   - The tail opens a parcel once it has itself committed that entry, in the epoch that proposed it.
//   - It sends the head a receipt, just ahead of the commit point.
//   - The head sends whatever it has no receipt for. So any member may drop a parcel, and a lost receipt makes only doubles.
//
// A parcel is the entry's position, the letters, each with its hash and length, an empty one, and the sealed answers.
// A receipt is the position, whether the letters have left, and whether all the answers have.

// mostInParcel leaves with the head what would hold up an entry.
const mostInParcel = wire.Large

// parcels is a replica's part in that.
type parcels struct {
	// waiting has the tail's, each behind its length, in the order of their entries. newest is the last that it has taken.
	waiting []byte
	newest  cluster.Position
	// making is the space for a parcel or a receipt.
	making []byte
}

func appendPosition(b []byte, at cluster.Position) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(at.Epoch)), uint64(at.Seq))
}

func decodePosition(d *wire.Decoder) cluster.Position {
	return cluster.Position{Epoch: cluster.Epoch(d.Uvarint()), Seq: cluster.Seq(d.Uvarint())}
}

// sendParcel comes before the chain sends the proposal's entry.
func (r *replica) sendParcel(p *proposal) {
	next, _ := r.chain.TowardsTail(p.at.Epoch)
	if next == r.set.Self || r.level < release.Level4 || p.letters.Empty() && p.answers.Calls() == 0 {
		return
	}
	b := appendPosition(r.parcels.making[:0], p.at)
	empty := len(b)
	p.letters.Entrust(func(l *cross.Letter) bool {
		fits := len(b)+len(l.Body) < mostInParcel
		if fits {
			b = binary.LittleEndian.AppendUint64(wire.AppendBytes(b, l.Body), uint64(l.To))
		}
		return fits
	})
	b = wire.AppendBytes(b, "")
	b = p.answers.Entrust(r.shard, b, mostInParcel-len(b))
	if r.parcels.making = b; len(b) > empty+1 {
		r.sendLetter(next, r.shard, envelope{parcelKind, b}, false)
	}
}

func (r *replica) receiveParcel(parcel []byte) {
	ps, at := &r.parcels, decodePosition(new(wire.NewDecoder(parcel)))
	switch next, full := r.chain.TowardsTail(at.Epoch); {
	case !full:
	case next != r.set.Self:
		r.sendLetter(next, r.shard, envelope{parcelKind, parcel}, false)
	case at.Compare(ps.newest) > 0 && at.Seq > r.chain.Progress().Commit && len(ps.waiting) < r.set.share():
		ps.waiting, ps.newest = wire.AppendBytes(ps.waiting, parcel), at
	}
}

// keepOnly follows each configuration. An earlier epoch's numbers may come to mean other entries.
func (ps *parcels) keepOnly(epoch cluster.Epoch) {
	if ps.newest.Epoch < epoch {
		ps.waiting = ps.waiting[:0]
	}
}

// openParcels sends what has waited for the entries up to committed.
func (r *replica) openParcels(committed cluster.Position) {
	ps, opened := &r.parcels, 0
	for all := wire.NewDecoder(ps.waiting); all.More(); opened = len(ps.waiting) - all.Len() {
		d := wire.NewDecoder(all.Bytes())
		at := decodePosition(&d)
		if at.Epoch != committed.Epoch || at.Seq > committed.Seq {
			break
		}
		posted := r.postStraight(&d)
		relayed := r.set.Relay != nil && r.set.Relay(d.Rest())
		ps.making = wire.AppendBool(wire.AppendBool(appendPosition(ps.making[:0], at), posted), relayed)
		r.sendLetter(r.members()[0].Peer, r.shard, envelope{receiptKind, ps.making}, false)
	}
	ps.waiting = slices.Delete(ps.waiting, 0, opened)
}

// postStraight reads a parcel's letters, and sends them unless the way to one of their heads is unknown or in doubt. Detours are the head's.
func (r *replica) postStraight(d *wire.Decoder) (posted bool) {
	type routed struct {
		to   *cluster.Config
		body []byte
	}
	letters, s := make([]routed, 0, 8), r.set
	for body := d.Bytes(); len(body) > 0; body = d.Bytes() {
		if hash := d.Fixed(8); d.Err() == nil && s.Locate != nil {
			letters = append(letters, routed{s.Locate(cluster.Hash(binary.LittleEndian.Uint64(hash))), body})
		}
	}
	astray := func(l routed) bool {
		return l.to == nil || len(l.to.Members) == 0 || s.Doubts != nil && s.Doubts(l.to.Members[0].Peer)
	}
	if s.Locate == nil || slices.ContainsFunc(letters, astray) {
		return false
	}
	for _, l := range letters {
		fault.Step(sends[cross.VerbOf(l.body)])
		r.sendLetter(l.to.Members[0].Peer, l.to.Shard, envelope{letterKind, l.body}, false)
	}
	return true
}

func (r *replica) receiveReceipt(receipt []byte) {
	d, proposed := wire.NewDecoder(receipt), r.writes.proposed
	at := decodePosition(&d)
	if i := slices.IndexFunc(proposed, func(p proposal) bool { return p.at == at }); i >= 0 {
		if d.Bool() {
			proposed[i].letters.Delivered()
		}
		proposed[i].relayed = d.Bool()
	}
}
