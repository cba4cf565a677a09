package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/base/buffer"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/replication/wal"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/packs"
)

// The entries behind a large value would wait for its sync on every member. So a head that has small writes too first
// sends a batch's values down the chain as a parcel. Each full member writes them to a draft when it suits its
// disk, and the calls run once all have. Their entry then travels and is logged without those bytes (journal/saves-ahead.md).
//
// A parcel is only a saving, and the chain knows nothing of it:
//
//   - An epoch and a number name one parcel, since an epoch has one head.
//   - A member makes each entry whole before the chain sees it. If it lacks a parcel it asks for the entry again, which then comes whole.
//   - An entry's ticket waits for its values, whenever they were written.

const (
	// mostBatchesAhead bounds the batches that wait at a head, and parcelPatience how long each does.
	mostBatchesAhead = 3
	parcelPatience   = 100 * time.Millisecond
	// A head uses only its last usedParcels, for parcelLife. Others keep twice as many for twice as long, since a parcel may pass an entry.
	usedParcels = mostBatchesAhead + 1
	parcelLife  = maxQueueDelay
)

// parcels is a copy's part in that.
type parcels struct {
	// All else belongs to epoch, whose newest parcel has the number last.
	epoch cluster.Epoch
	last  uint64
	// kept and batches are oldest first.
	kept    []*parcel
	batches []batchAhead
	// arriving has the gaps that the present message had, and leaving those of entries that the successor is yet to be sent.
	arriving, leaving []gap
	// whole is for messages without gaps.
	whole encoder[*chain.Message]
}

type parcel struct {
	number  uint64
	arrived time.Duration
	// A value is nil once an entry has had it. A head makes their hashes if it has to search.
	values  [][]byte
	hashes  []uint64
	unused  int
	size    int
	buffers buffer.Retained
	// written is nil if the log had no room.
	written  *wal.Ahead
	reported bool
}

func (p *parcel) synced() bool { return p.written == nil || p.written.Synced() }

// batchAhead is calls that wait for their parcel, or behind those that do.
type batchAhead struct {
	calls   []store.Call
	buffers buffer.Retained
	parcel  uint64
	// lacking has a bit for each member that has not synced it.
	lacking uint64
	sent    time.Duration
}

// sizes returns the bytes of the calls that wait, and of the parcels beside them.
func (ps *parcels) sizes() (calls, values int) {
	for i := range ps.batches {
		calls += requestBytes(ps.batches[i].calls)
	}
	for _, p := range ps.kept {
		values += p.size
	}
	return calls, max(values-calls, 0)
}

func (ps *parcels) find(number uint64) *parcel {
	if i := slices.IndexFunc(ps.kept, func(p *parcel) bool { return p.number == number }); i >= 0 {
		return ps.kept[i]
	}
	return nil
}

// parcelRoute returns the full members of the chain's epoch and the replica's place among them, which is negative if it has none.
// It first ends what belongs to an earlier epoch.
func (r *replica) parcelRoute() (members []cluster.Member, own int) {
	ps, c := &r.parcels, r.config.Load()
	if epoch := r.chain.Progress().Epoch; epoch != ps.epoch {
		*ps = parcels{epoch: epoch, batches: ps.batches}
		for i := range ps.batches {
			ps.batches[i].lacking = 0
		}
	}
	if c == nil || c.Epoch != ps.epoch || !r.chain.Serving() {
		return nil, -1
	}
	members = c.FullMembers()
	return members, slices.IndexFunc(members, func(m cluster.Member) bool { return m.Peer == r.set.Self })
}

// queueBatch has bulk calls run behind the earlier ones. With ahead, it first sends their values.
func (r *replica) queueBatch(calls []store.Call, buffers buffer.Retained, ahead bool) {
	b := batchAhead{calls: calls, buffers: buffers, sent: r.now}
	if members, own := r.parcelRoute(); ahead && own == 0 && r.level > release.Level0 && r.chainHasRoom() {
		if p := parcelOf(calls); p.size >= wire.Large {
			for _, held := range buffers {
				p.buffers = append(p.buffers, held.Retain())
			}
			p.number = r.parcels.last + 1
			b.parcel, b.lacking = p.number, 1<<len(members)-1
			r.passParcel(p, p.values, members[1:])
		}
	}
	r.parcels.batches = append(r.parcels.batches, b)
	r.tendParcels()
	r.lineUpBatches(parcelPatience)
}

// chainHasRoom reports whether no member's disk limits the head. A parcel is outside the window, and takes space even if its calls are then refused.
func (r *replica) chainHasRoom() bool {
	shortage, window := r.headLimits()
	return shortage.State == cluster.DiskOK && window >= r.set.window()
}

// parcelOf returns the large values that calls would put. The store answers any that is malformed.
func parcelOf(calls []store.Call) *parcel {
	p := new(parcel)
	var ops []wire.Op
	for i := range calls {
		var request wire.Request
		err := request.Decode(calls[i].Request)
		if err == nil {
			ops, _, err = request.Parse(ops[:0])
		}
		for j := 0; err == nil && j < len(ops); j++ {
			if op := &ops[j]; (op.Code == wire.OpPut || op.Code == wire.OpPutFor) && len(op.Value) >= packs.Least {
				p.values, p.size = append(p.values, op.Value), p.size+len(op.Value)
			}
		}
	}
	return p
}

// passParcel keeps and writes a parcel, and sends it to the first of the later members. parts are its values' bytes.
func (r *replica) passParcel(p *parcel, parts [][]byte, later []cluster.Member) {
	ps := &r.parcels
	if len(later) > 0 {
		r.set.Peers.SendParts(later[0].Peer, r.shard, func(b []byte) []byte { return appendParcelHead(b, ps.epoch, p) }, parts, p.buffers)
	}
	p.arrived, p.unused, p.written = r.now, len(p.values), r.log.WriteAhead(p.values)
	ps.kept, ps.last = append(ps.kept, p), p.number
}

// tendParcels reports those that are synced, and forgets those that are done with.
func (r *replica) tendParcels() {
	ps := &r.parcels
	if len(ps.kept)+len(ps.batches) == 0 {
		return
	}
	members, own := r.parcelRoute()
	slack := 1 + min(max(own, 0), 1)
	ps.kept = slices.DeleteFunc(ps.kept, func(p *parcel) bool {
		synced := p.synced()
		if synced && !p.reported && own >= 0 {
			p.reported = true
			r.reportParcel(p.number, members[0].Peer)
		}
		old := ps.last-p.number >= uint64(slack*usedParcels) || r.now-p.arrived > time.Duration(slack)*parcelLife
		// The log may still need the buffers of an old one, and a buffer that is not released is not reused.
		if synced && (old || p.unused == 0) {
			p.buffers.Release()
			return true
		}
		return old
	})
}

func (r *replica) reportParcel(number uint64, head cluster.Peer) {
	if head == r.set.Self {
		r.parcels.syncedBy(0, number)
		return
	}
	r.set.Peers.Send(head, r.shard, func(b []byte) []byte { return appendParcelName(b, syncedKind, r.parcels.epoch, number) })
}

func (ps *parcels) syncedBy(member int, number uint64) {
	for i := range ps.batches {
		if b := &ps.batches[i]; b.parcel == number {
			b.lacking &^= 1 << member
		}
	}
}

// lineUpBatches ends the wait of the oldest ones, while they are synced everywhere or have waited for patience.
func (r *replica) lineUpBatches(patience time.Duration) {
	l, ps := &r.writes.ready, &r.parcels
	for len(ps.batches) > 0 && (ps.batches[0].lacking == 0 || r.now-ps.batches[0].sent >= patience) {
		for _, call := range ps.batches[0].calls {
			if call.Deadline < r.now {
				r.dismiss(&call, tooLate)
			} else {
				l.arrived = append(l.arrived, call)
			}
		}
		l.buffers, ps.batches = append(l.buffers, ps.batches[0].buffers...), slices.Delete(ps.batches, 0, 1)
	}
}

// logDrafting logs a full member's entry, whose large values may have come ahead.
func (r *replica) logDrafting(e cluster.Entry) chain.Ticket {
	ps, values := &r.parcels, store.ValuesToDraft(e.Payload)
	if len(values) == 0 || len(ps.kept) == 0 {
		return r.log.AppendDrafting(e, values)
	}
	members, own := r.parcelRoute()
	var sent []wal.Sent
	// saved is the bytes that are written already, less those that are not.
	saved := 0
	for _, v := range values {
		p, i := ps.sourceOf(e, v, own == 0)
		if p != nil && p.written != nil {
			sent, saved = append(sent, wal.Sent{Value: v, In: p.written, Index: i}), saved+v.End-v.Start
		} else {
			saved -= v.End - v.Start
		}
		if p == nil {
			continue
		}
		if p.values[i], p.unused = nil, p.unused-1; own+1 < len(members) {
			ps.leaving = append(ps.leaving, gap{e.Seq, v.Start, v.End, p.number, i})
		}
	}
	if saved < 0 {
		return r.log.AppendDrafting(e, values)
	}
	return r.log.AppendSent(e, sent)
}

// sourceOf returns the parcel that has a value's bytes, or nil, and their place in it.
func (ps *parcels) sourceOf(e cluster.Entry, v packs.Value, atHead bool) (*parcel, int) {
	if e.Epoch != ps.epoch {
		return nil, 0
	}
	for _, g := range ps.arriving {
		if g.seq == e.Seq && g.start == v.Start && g.end == v.End {
			return ps.find(g.parcel), g.index
		}
	}
	if !atHead {
		return nil, 0
	}
	value := e.Payload[v.Start:v.End]
	// Calls mostly run in the order of their parcel.
	for _, p := range ps.kept {
		if next := len(p.values) - p.unused; p.unused > 0 && bytes.Equal(p.values[next], value) {
			return p, next
		}
	}
	hash := xxh3.Hash(value)
	for _, p := range ps.kept {
		for _, its := range p.values[len(p.hashes):] {
			p.hashes = append(p.hashes, xxh3.Hash(its))
		}
		for i := range p.hashes {
			if p.hashes[i] == hash && bytes.Equal(p.values[i], value) {
				return p, i
			}
		}
	}
	return nil, 0
}
