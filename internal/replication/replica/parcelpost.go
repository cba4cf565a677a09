package replica

import (
	"encoding/binary"
	"slices"

	"example.com/catena/internal/base/buffer"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/replication/chain"
)

// These start the messages about parcels. No chain message starts with one. They need level 1.
const (
	// parcelKind has a parcel's name, its values' lengths and their bytes, and syncedKind tells the head the name of one that is durable.
	parcelKind = iota + 4
	syncedKind
	// gappedKind has a list of gaps, and then a chain's message whose entries lack those bytes.
	gappedKind
)

// IsAboutParcel reports whether a message is of those kinds.
func IsAboutParcel(message []byte) bool { return message[0] >= parcelKind && message[0] <= gappedKind }

// gap is the bytes of an entry's payload that are a value of a parcel.
type gap struct {
	seq        cluster.Seq
	start, end int
	parcel     uint64
	index      int
}

func appendParcelName(b []byte, kind byte, epoch cluster.Epoch, number uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(b, kind), uint64(epoch)), number)
}

// appendParcelHead appends all but the values' bytes, which follow it.
func appendParcelHead(b []byte, epoch cluster.Epoch, p *parcel) []byte {
	b = binary.AppendUvarint(appendParcelName(b, parcelKind, epoch, p.number), uint64(len(p.values)))
	for _, value := range p.values {
		b = binary.AppendUvarint(b, uint64(len(value)))
	}
	return b
}

// decodeValues reads the rest of a parcel, and returns its values' bytes as one.
func (p *parcel) decodeValues(d *wire.Decoder) []byte {
	var lengths []uint64
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		lengths = append(lengths, d.Uvarint())
	}
	all := *d
	for _, length := range lengths {
		p.values = append(p.values, d.Fixed(length))
	}
	p.size = all.Len()
	return all.Rest()
}

// receiveAboutParcel takes a message if it is a parcel or a report of one, and says whether it was. It passes over one of another epoch.
func (r *replica) receiveAboutParcel(in message) bool {
	d := wire.NewDecoder(in.body)
	kind := d.Byte()
	if kind != parcelKind && kind != syncedKind {
		return false
	}
	epoch, p := cluster.Epoch(d.Uvarint()), &parcel{number: d.Uvarint(), buffers: buffer.Retained{in.buffer}}
	var values []byte
	if kind == parcelKind {
		values = p.decodeValues(&d)
	}
	members, own := r.parcelRoute()
	from := slices.IndexFunc(members, func(m cluster.Member) bool { return m.Peer == in.from })
	switch {
	case d.Err() != nil || d.More() || epoch != r.parcels.epoch || from < 0:
	case kind == syncedKind:
		r.parcels.syncedBy(from, p.number)
	case from == own-1 && p.number > r.parcels.last:
		r.passParcel(p, [][]byte{values}, members[own+1:])
		return true
	}
	in.buffer.Release()
	return true
}

// encoderOf returns what encodes m. Entries that go to the successor for the first time leave out the values that it has.
func (ps *parcels) encoderOf(m *chain.Message) func([]byte) []byte {
	if len(ps.leaving) == 0 || len(m.Payloads) == 0 || m.Epoch != ps.epoch {
		return ps.whole.of(m)
	}
	var gaps []gap
	ps.leaving = slices.DeleteFunc(ps.leaving, func(g gap) bool {
		passed := g.seq < m.First+cluster.Seq(len(m.Payloads))
		if passed && g.seq >= m.First {
			gaps = append(gaps, g)
		}
		return passed
	})
	if len(gaps) == 0 {
		return ps.whole.of(m)
	}
	return func(b []byte) []byte { return appendGapped(b, *m, gaps) }
}

// appendGapped takes gaps that are in order.
func appendGapped(b []byte, m chain.Message, gaps []gap) []byte {
	b = binary.AppendUvarint(append(b, gappedKind), uint64(len(gaps)))
	for _, g := range gaps {
		for _, n := range [...]uint64{uint64(g.seq), uint64(g.start), g.parcel, uint64(g.index)} {
			b = binary.AppendUvarint(b, n)
		}
	}
	size := 0
	for _, payload := range m.Payloads {
		size += len(payload)
	}
	for _, g := range gaps {
		size -= g.end - g.start
	}
	rest, held := buffer.New(size)
	defer held.Release()
	m.Payloads = slices.Clone(m.Payloads)
	for len(gaps) > 0 {
		seq, at := gaps[0].seq, 0
		whole := m.Payloads[seq-m.First]
		for ; len(gaps) > 0 && gaps[0].seq == seq; gaps = gaps[1:] {
			rest, at = append(rest, whole[at:gaps[0].start]...), gaps[0].end
		}
		rest = append(rest, whole[at:]...)
		m.Payloads[seq-m.First], rest = rest, rest[len(rest):]
	}
	return m.Append(b)
}

// decodeWhole reads a chain's message into m, and fills any gaps in its entries, which then lie in another buffer.
// If a parcel is missing it leaves out all entries, and reports false.
func (ps *parcels) decodeWhole(in *message, m *chain.Message) (whole bool, _ error) {
	d := wire.NewDecoder(in.body)
	if ps.arriving = nil; d.Byte() != gappedKind {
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
		p := ps.find(g.parcel)
		if m.Epoch != ps.epoch || p == nil || g.index >= len(p.values) || p.values[g.index] == nil {
			clear(m.Payloads)
			m.Payloads = m.Payloads[:0]
			return false, nil
		}
		values[i] = p.values[g.index]
		gaps[i].end, size = g.start+len(values[i]), size+len(values[i])
	}
	room, filled := buffer.New(size)
	if !fillGaps(m, gaps, values, room) {
		return false, wire.ErrMalformed
	}
	in.buffer.Release()
	in.buffer, ps.arriving = filled, gaps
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
