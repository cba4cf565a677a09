package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/disk/blocks"
	"example.com/catena/internal/storage/store/packs"
)

// A hollow record is an entry without its large values, which lie in a draft as
// adjacent blocks. It ends with their address, so all before that is made without the log's lock.

// addressSize is the length of a draft's ID and an offset in it.
const addressSize = 8 + 4

const sumSize = 4

// hollowed is an entry that has been taken apart.
type hollowed struct {
	record
	sum    uint32
	frames []blocks.Frame
	// size is that of all frames.
	size uint32
}

func hollow(id cluster.ShardID, e cluster.Entry, values []packs.Value) *hollowed {
	const mostForValue = 2*binary.MaxVarintLen32 + 4
	h := &hollowed{record: record{kind: kindHollow, shard: id, Entry: e}, frames: make([]blocks.Frame, len(values))}
	room := sumSize + binary.MaxVarintLen32 + len(e.Payload) + addressSize
	for _, v := range values {
		room += mostForValue - (v.End - v.Start)
	}
	b, at := make([]byte, 0, room), 0
	if e.Sum != 0 {
		h.kind, b = kindSummedHollow, le.AppendUint32(b, uint32(e.Sum))
	}
	b = appendNumbers(b, uint64(len(values)))
	for i, v := range values {
		frame := blocks.NewFrame(v.Name, e.Payload[v.Start:v.End])
		b = cavity{before: e.Payload[at:v.Start], sum: frame.Sum(), Place: frame.At(0)}.append(b)
		h.frames[i], h.size, at = frame, h.size+uint32(frame.Size()), v.End
	}
	h.Payload = append(b, e.Payload[at:]...)
	h.sum = payloadSum(h.Payload)
	return h
}

// address completes the record.
func (h *hollowed) address(id draftID, offset uint32) {
	h.Payload = appendAddress(h.Payload, id, offset)
	h.sum = crc32.Update(h.sum, castagnoli, h.Payload[len(h.Payload)-addressSize:])
}

func appendAddress(b []byte, id draftID, offset uint32) []byte {
	return le.AppendUint32(le.AppendUint64(b, uint64(id)), offset)
}

func decodeAddress(b []byte) (draftID, uint32) {
	if len(b) < addressSize {
		return 0, 0
	}
	return draftID(le.Uint64(b)), le.Uint32(b[8:])
}

// cavity is the place of one value in a record that lacks it.
type cavity struct {
	// before is the entry's bytes since the last value.
	before []byte
	sum    blocks.Sum
	draft  draftID
	blocks.Place
}

// append leaves out the address.
func (c cavity) append(b []byte) []byte {
	return appendNumbers(wire.AppendBytes(b, c.before), uint64(c.Size), uint64(c.sum))
}

// shell is such a record's payload, decoded.
type shell struct {
	cavities []cavity
	rest     []byte
	// size is that of all its blocks.
	size uint32
	// sum is that of the whole entry, if the record has it.
	sum cluster.EntrySum
}

func decodeShell(r *record) (s shell, err error) {
	// No entry is larger, so no sum of sizes below it overflows.
	const mostBlocks = maxBacklog
	end := len(r.Payload)
	if r.kind != kindScattered {
		end = max(end-addressSize, 0)
	}
	d := newDecoder(r.Payload[:end])
	draft, offset := decodeAddress(r.Payload[end:])
	if r.kind == kindSummedHollow {
		if sum := d.Fixed(sumSize); d.Err() == nil {
			s.sum = cluster.EntrySum(le.Uint32(sum))
		}
	}
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		c := cavity{before: d.Bytes(), draft: draft}
		c.Place = blocks.Place{Offset: offset + s.size, Size: uint32(d.upTo(uint64(mostBlocks - s.size))), Bare: r.kind == kindScattered}
		if c.sum = blocks.Sum(d.uint32()); c.Bare {
			c.draft, c.Offset = decodeAddress(d.Fixed(addressSize))
		}
		s.cavities, s.size = append(s.cavities, c), s.size+c.Size
	}
	s.rest = d.Rest()
	return s, d.Err()
}

// draftReader reads the values of hollow records, and keeps the last draft open.
type draftReader struct {
	log     *Log
	options []vfs.OpenOption
	id      draftID
	handle  vfs.File
	blocks  []byte
}

// fill returns the whole entry, given its synced record in f.
func (r *draftReader) fill(f *file, rec *record) (cluster.Entry, error) {
	s, err := decodeShell(rec)
	if err != nil {
		return cluster.Entry{}, damage(f, err.Error())
	}
	payload := make([]byte, 0, len(rec.Payload)+int(s.size))
	err = r.values(f, s, func(c cavity, value []byte) error {
		payload = append(append(payload, c.before...), value...)
		return nil
	})
	if err != nil {
		return cluster.Entry{}, err
	}
	e := cluster.Entry{Position: rec.Position, Payload: append(payload, s.rest...), Sum: s.sum}
	if !e.Intact() {
		return cluster.Entry{}, damage(f, fmt.Sprintf("entry %v of shard %d fails its head's check", e.Position, rec.shard))
	}
	return e.Summed(), nil
}

// check reads the values of a record in f, and calls each with their draft open.
func (r *draftReader) check(f *file, rec *record, each func() error) error {
	s, err := decodeShell(rec)
	if err != nil {
		return damage(f, err.Error())
	}
	return r.values(f, s, func(cavity, []byte) error { return each() })
}

// values visits them in order. Each is valid until the next read.
func (r *draftReader) values(f *file, s shell, visit func(cavity, []byte) error) error {
	for _, c := range s.cavities {
		data, err := r.read(c.draft, c.Place)
		if err != nil {
			return blame(c.draft.name(), err)
		}
		value, ok := blocks.Value(data, c.Bare, c.sum)
		if !ok {
			return damage(f, "a value in "+c.draft.name()+" fails its check")
		}
		if err := visit(c, value); err != nil {
			return err
		}
	}
	return nil
}

func (r *draftReader) read(id draftID, p blocks.Place) (_ []byte, err error) {
	if r.handle == nil || r.id != id {
		if err := r.close(); err != nil {
			return nil, err
		}
		if r.handle, err = r.log.fs.Open(r.log.draftPath(id), r.options...); err != nil {
			r.handle = nil
			return nil, err
		}
		r.id = id
	}
	if cap(r.blocks) < int(p.Size) {
		r.blocks = make([]byte, p.Size)
	}
	_, err = r.handle.ReadAt(r.blocks[:p.Size], int64(p.Offset))
	return r.blocks[:p.Size], err
}

func (r *draftReader) close() (err error) {
	if r.handle != nil {
		err, r.handle = r.handle.Close(), nil
	}
	return err
}

// securedValues checks, at a start, the parts of entries that lie in drafts.
type securedValues struct {
	draftReader
	synced map[draftID]bool
}

func (l *Log) newSecuredValues() *securedValues {
	return &securedValues{draftReader{log: l, options: []vfs.OpenOption{Uncached{}}}, map[draftID]bool{}}
}

// secure returns ErrDamaged if r lacks a value. Otherwise it syncs those, which a killed process may have left in the page cache.
func (v *securedValues) secure(f *file, r *record) error {
	if !r.kind.lacksValues() {
		return nil
	}
	return v.check(f, r, func() error {
		if v.synced[v.id] {
			return nil
		}
		v.synced[v.id] = true
		return v.handle.Sync()
	})
}

// Uncached opens a file without what the page cache has of it. After a failed sync that may be bytes
// which the disk lacks, and which no later sync writes. The node has stopped, but the cache outlasts it.
type Uncached struct{}
