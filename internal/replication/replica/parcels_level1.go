package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/catena/internal/base/buffer"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/replication/chain"
)

// A head of release 0.6.0 sends large values down its chain as a parcel, waits for each full member's receipt, and then
// sends their entry without those bytes. No later head does, so this file serves only a chain that is being upgraded.
//
//   - An epoch and a number name one parcel, since an epoch has one head.
//   - A member makes each entry whole before the chain sees it. If it lacks a parcel it asks for the entry again, which then comes whole.
//   - A receipt promises nothing. An entry commits only once every member has synced it.

// These start the messages about parcels. No chain message starts with one.
const (
	// parcelKind has a parcel's name, its values' lengths and their bytes, and receiptKind only the name.
	parcelKind = iota + 4
	receiptKind
	// gappedKind has a list of gaps, and then a chain's message whose entries lack those bytes.
	gappedKind
)

// These are twice what such a head uses, since a parcel may pass an entry.
const (
	mostParcels = 8
	parcelLife  = time.Second
)

// parcels has those with values that no entry has had yet, oldest first.
type parcels []*parcel

type parcel struct {
	epoch   cluster.Epoch
	number  uint64
	arrived time.Duration
	// A value is nil once an entry has had it.
	values [][]byte
	in     message
}

// gap is where an entry's payload lacks a value of a parcel.
type gap struct {
	seq    cluster.Seq
	start  int
	parcel uint64
	index  int
}

func (ps parcels) size() (bytes int) {
	for _, p := range ps {
		bytes += len(p.in.body)
	}
	return bytes
}

// receiveParcel takes a message if it is one, and says whether it was.
func (r *replica) receiveParcel(in message) bool {
	d := wire.NewDecoder(in.body)
	if d.Byte() != parcelKind {
		return false
	}
	p := &parcel{epoch: cluster.Epoch(d.Uvarint()), number: d.Uvarint(), arrived: r.now, in: in}
	var lengths []uint64
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		lengths = append(lengths, d.Uvarint())
	}
	for _, length := range lengths {
		p.values = append(p.values, d.Fixed(length))
	}
	var members []cluster.Member
	if c := r.config.Load(); c != nil && c.Epoch == p.epoch {
		members = c.FullMembers()
	}
	own := slices.IndexFunc(members, func(m cluster.Member) bool { return m.Peer == r.set.Self })
	if d.Err() != nil || d.More() || own < 1 || members[own-1].Peer != in.from {
		in.buffer.Release()
		return true
	}
	if own+1 < len(members) {
		kind := func(b []byte) []byte { return append(b, parcelKind) }
		r.set.Peers.SendParts(members[own+1].Peer, r.shard, kind, [][]byte{in.body[1:]}, buffer.Retained{in.buffer})
	}
	r.set.Peers.Send(members[0].Peer, r.shard, func(b []byte) []byte {
		return binary.AppendUvarint(binary.AppendUvarint(append(b, receiptKind), uint64(p.epoch)), p.number)
	})
	r.parcels = append(r.parcels, p)
	return true
}

// dropParcels forgets those that are used up, old or too many.
func (r *replica) dropParcels() {
	left := len(r.parcels)
	r.parcels = slices.DeleteFunc(r.parcels, func(p *parcel) bool {
		done := left > mostParcels || r.now-p.arrived > parcelLife || !slices.ContainsFunc(p.values, func(v []byte) bool { return v != nil })
		if left--; done {
			p.in.buffer.Release()
		}
		return done
	})
}

// take returns the value of a gap, or nil. It is valid until dropParcels.
func (ps parcels) take(epoch cluster.Epoch, g gap) (value []byte) {
	for _, p := range ps {
		if p.epoch == epoch && p.number == g.parcel && g.index < len(p.values) {
			value, p.values[g.index] = p.values[g.index], nil
		}
	}
	return value
}

// decodeWhole reads a chain's message into m, and fills any gaps in its entries, which then lie in another buffer.
// If a parcel is missing it leaves out all entries, and reports false.
func (ps parcels) decodeWhole(in *message, m *chain.Message) (whole bool, _ error) {
	d := wire.NewDecoder(in.body)
	if d.Byte() != gappedKind {
		return true, m.Decode(in.body)
	}
	var gaps []gap
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		gaps = append(gaps, gap{seq: cluster.Seq(d.Uvarint()), start: int(uint32(d.Uvarint())), parcel: d.Uvarint(), index: int(uint32(d.Uvarint()))})
	}
	if err := m.Decode(d.Rest()); err != nil {
		return false, err
	}
	size, values := len(in.body), make([][]byte, len(gaps))
	for i, g := range gaps {
		if values[i] = ps.take(m.Epoch, g); values[i] == nil {
			clear(m.Payloads)
			m.Payloads = m.Payloads[:0]
			return false, nil
		}
		size += len(values[i])
	}
	room, filled := buffer.New(size)
	if !fillGaps(m, gaps, values, room) {
		return false, wire.ErrMalformed
	}
	in.buffer.Release()
	in.buffer = filled
	return true, nil
}

// fillGaps moves the payloads to room, with a value in each gap. It reports whether the gaps fit them.
func fillGaps(m *chain.Message, gaps []gap, values [][]byte, room []byte) bool {
	for i, rest := range m.Payloads {
		whole := room
		for ; len(gaps) > 0 && gaps[0].seq == m.First+cluster.Seq(i); gaps, values = gaps[1:], values[1:] {
			before := gaps[0].start - len(whole)
			if before < 0 || before > len(rest) {
				return false
			}
			whole, rest = append(append(whole, rest[:before]...), values[0]...), rest[before:]
		}
		whole = append(whole, rest...)
		m.Payloads[i], room = whole[:len(whole):len(whole)], whole[len(whole):]
	}
	return len(gaps) == 0
}
