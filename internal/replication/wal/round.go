package wal

import "example.com/catena/internal/replication/chain"

// A buffer above this part of its file is kept only while the rounds need it.
const keptBuffersInFile = 8

// round is the records that one write puts in a file.
type round struct {
	file *file
	// buf holds the file's bytes from base, the last block boundary at or
	// before start. The bytes before start are written again, unchanged.
	buf         []byte
	base, start uint32
	// The round has the tickets above after, up to last.
	after, last chain.Ticket
	// shards lists those that wait for one of the tickets.
	shards []*Shard
	// matters says that the round has more than marks.
	matters bool
}

func (r *round) end() uint32 { return r.base + uint32(len(r.buf)) }

// grow adds n bytes to the buffer, and returns them.
func (r *round) grow(n int) []byte {
	size := len(r.buf) + n
	if size > cap(r.buf) {
		r.buf = append(alignedBuffer(max(size, 2*cap(r.buf))), r.buf...)
	}
	r.buf = r.buf[:size]
	return r.buf[size-n:]
}

// add encodes rec and sets its offset. sum is the payloadSum.
func (r *round) add(rec *record, sum uint32) {
	rec.offset = r.end()
	rec.encode(r.grow(rec.size()), r.file.salt, sum)
	r.matters = r.matters || rec.kind != kindMark
}

// reset empties the round and places it at the start of f.
func (r *round) reset(f *file, after chain.Ticket) {
	buf := r.buf[:0]
	if cap(buf) > max(int(f.size)/keptBuffersInFile, 2*chunkSize, 4*len(r.buf)) {
		buf = nil
	}
	*r = round{file: f, buf: buf, after: after, shards: r.shards[:0]}
}

// follow empties the round and places it after prev, which may be itself.
func (r *round) follow(prev *round) {
	start := prev.end()
	base := start &^ (blockSize - 1)
	partial := prev.buf[base-prev.base:]
	r.reset(prev.file, prev.last)
	r.base, r.start = base, start
	copy(r.grow(len(partial)), partial)
}

// write fills the last block with zeros, and writes whole blocks.
func (r *round) write() error {
	blocks := r.buf[:roundUp(len(r.buf), blockSize)]
	clear(blocks[len(r.buf):])
	_, err := r.file.handle.WriteAt(blocks, int64(r.base))
	return err
}
