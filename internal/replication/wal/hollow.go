package wal

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/storage/store/disk/blocks"
	"example.com/catena/internal/storage/store/packs"
)

// A hollow record is an entry without its large values, which lie in a draft as
// adjacent blocks. It ends with their address, so all before that is made without the log's lock.

// addressSize is the length of a draft's ID and an offset in it.
const addressSize = 8 + 4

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
	room := binary.MaxVarintLen32 + len(e.Payload) + addressSize
	for _, v := range values {
		room += mostForValue - (v.End - v.Start)
	}
	b, at := appendNumbers(make([]byte, 0, room), uint64(len(values))), 0
	for i, v := range values {
		frame := blocks.NewFrame(v.Name, e.Payload[v.Start:v.End])
		b = append(appendNumbers(b, uint64(v.Start-at)), e.Payload[at:v.Start]...)
		b = appendNumbers(b, uint64(frame.Size()), uint64(frame.Sum()))
		h.frames[i], h.size, at = frame, h.size+uint32(frame.Size()), v.End
	}
	h.Payload = append(b, e.Payload[at:]...)
	h.sum = payloadSum(h.Payload)
	return h
}

// address completes the record.
func (h *hollowed) address(id draftID, offset uint32) {
	h.Payload = le.AppendUint32(le.AppendUint64(h.Payload, uint64(id)), offset)
	h.sum = crc32.Update(h.sum, castagnoli, h.Payload[len(h.Payload)-addressSize:])
}

// cavity is the place of one value in a hollow record.
type cavity struct {
	// before is the entry's bytes since the last value.
	before []byte
	size   uint32
	sum    blocks.Sum
}

// shell is a hollow record's payload, decoded.
type shell struct {
	cavities []cavity
	rest     []byte
	draft    draftID
	// Place covers all of its blocks.
	blocks.Place
}

func decodeShell(payload []byte) (s shell, err error) {
	// No entry is larger, so no sum of sizes below it overflows.
	const mostBlocks = maxBacklog
	end := max(len(payload)-addressSize, 0)
	d := newDecoder(payload[:end])
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		c := cavity{d.Bytes(), uint32(d.upTo(uint64(mostBlocks - s.Size))), blocks.Sum(d.uint32())}
		s.cavities, s.Size = append(s.cavities, c), s.Size+c.size
	}
	if s.rest = d.Rest(); d.Err() != nil {
		return s, d.Err()
	}
	s.draft, s.Offset = draftID(le.Uint64(payload[end:])), le.Uint32(payload[end+8:])
	return s, nil
}

// draftReader reads the values of hollow records, and keeps the last draft open.
type draftReader struct {
	log     *Log
	options []vfs.OpenOption
	id      draftID
	handle  vfs.File
	blocks  []byte
}

// fill returns the entry's payload for that of a synced hollow record in f.
func (r *draftReader) fill(f *file, hollow []byte) ([]byte, error) {
	var parts [][]byte
	err := r.parts(f, hollow, func(part []byte) { parts = append(parts, part) })
	return slices.Concat(parts...), err
}

// parts visits the pieces of the entry's payload in order. They are valid until the next read.
func (r *draftReader) parts(f *file, hollow []byte, visit func([]byte)) error {
	s, err := decodeShell(hollow)
	if err != nil {
		return damage(f, err.Error())
	}
	data, err := r.read(s.draft, s.Place)
	if err != nil {
		return blame(s.draft.name(), err)
	}
	for _, c := range s.cavities {
		value, ok := blocks.Value(data[:c.size], c.sum)
		if !ok {
			return damage(f, "a value in "+s.draft.name()+" fails its check")
		}
		visit(c.before)
		visit(value)
		data = data[c.size:]
	}
	visit(s.rest)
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
	return &securedValues{draftReader{log: l, options: []vfs.OpenOption{dropCache{}}}, map[draftID]bool{}}
}

// secure returns ErrDamaged if r lacks a value. Otherwise it syncs those, which a killed process may have left in the page cache.
func (v *securedValues) secure(f *file, r *record) error {
	if r.kind != kindHollow {
		return nil
	}
	if err := v.parts(f, r.Payload, func([]byte) {}); err != nil || v.synced[v.id] {
		return err
	}
	v.synced[v.id] = true
	return v.handle.Sync()
}

// dropCache opens a file without what the page cache has of it. After a failed sync that may be bytes
// which the disk lacks, and which no later sync writes. The node has stopped, but the cache outlasts it.
type dropCache struct{}
