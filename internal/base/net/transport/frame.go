package transport

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"iter"

	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/protocol/cluster"
)

// A frame is the length of its body, a shard, and the body. Both numbers are
// 32 bits, little-endian.
const frameHeader = 8

// MaxFrame is the greatest length of a frame's body.
const MaxFrame = 32 << 20

// BeginFrame appends a frame's header. The caller appends the body, and then
// calls EndFrame with the bytes from the header onwards.
func BeginFrame(b []byte, shard cluster.ShardID) []byte {
	return binary.LittleEndian.AppendUint32(append(b, 0, 0, 0, 0), uint32(shard))
}

// EndFrame fills in the length of a frame.
func EndFrame(frame []byte) { setFrameSize(frame, len(frame)) }

// FrameSize is that of a frame with this body.
func FrameSize(body []byte) int { return frameHeader + len(body) }

// AppendFrame appends a whole frame.
func AppendFrame(b []byte, shard cluster.ShardID, body []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, uint32(len(body))), uint32(shard)), body...)
}

// AreFrames reports whether b is nothing but whole frames.
func AreFrames(b []byte) bool {
	for len(b) >= frameHeader && uint64(binary.LittleEndian.Uint32(b)) <= uint64(len(b)-frameHeader) {
		b = b[frameHeader+binary.LittleEndian.Uint32(b):]
	}
	return len(b) == 0
}

// Frames yields the shards and the bodies in b, of which AreFrames must be true.
func Frames(b []byte) iter.Seq2[cluster.ShardID, []byte] {
	return func(yield func(cluster.ShardID, []byte) bool) {
		for c := (chunks{unread: b}); len(c.unread) > 0 && yield(c.cut(frameHeader+int(binary.LittleEndian.Uint32(c.unread)))); {
		}
	}
}

// setFrameSize is given the size with the header.
func setFrameSize(frame []byte, size int) {
	binary.LittleEndian.PutUint32(frame, uint32(size-frameHeader))
}

const (
	minChunk = 4 << 10
	maxChunk = 256 << 10
)

// chunks holds what has been read of a stream. A chunk takes many frames, and they
// grow only on a stream that fills them in few reads, which keeps quiet ones small.
type chunks struct {
	unread []byte
	size   int
	// most, unless zero, bounds size.
	most int
	// reuse has the chunks come from package buffer. Then held is that of unread.
	reuse bool
	held  *buffer.Buffer
}

// need is the length of the next frame with its header, or of the header if that has not come.
func (c *chunks) need() (int, error) {
	if len(c.unread) < frameHeader {
		return frameHeader, nil
	}
	size := binary.LittleEndian.Uint32(c.unread)
	if size > MaxFrame {
		return 0, fmt.Errorf("a frame of %d bytes is over the limit of %d", size, MaxFrame)
	}
	return frameHeader + int(size), nil
}

// cut takes the next frame, which has come whole and ends there.
func (c *chunks) cut(end int) (cluster.ShardID, []byte) {
	frame := c.unread[:end:end]
	if c.unread = c.unread[end:]; cap(c.unread) == 0 {
		// An empty slice would still keep the frame in memory.
		c.unread = nil
	}
	return cluster.ShardID(binary.LittleEndian.Uint32(frame[4:])), frame[frameHeader:]
}

// room returns the place for the next read.
func (c *chunks) room(need int) []byte {
	// A header alone cannot claim much memory: room grows with what has arrived.
	if cap(c.unread) < min(need, maxChunk) || len(c.unread) == cap(c.unread) {
		c.move(max(min(need, max(8*len(c.unread), maxChunk)), c.size, minChunk))
	}
	return c.unread[len(c.unread):cap(c.unread)]
}

func (c *chunks) move(size int) {
	if !c.reuse {
		buffer.MakeRoom(size)
		c.unread = append(make([]byte, 0, size), c.unread...)
		return
	}
	fresh, held := buffer.New(size)
	c.unread = append(fresh, c.unread...)
	c.held.Release()
	c.held = held
}

// makeWhole makes room for a whole frame at once.
func (c *chunks) makeWhole(need int) {
	if cap(c.unread) < need {
		c.move(max(need, c.size))
	}
}

// dropIfEmpty gives the chunk back.
func (c *chunks) dropIfEmpty() {
	if len(c.unread) == 0 {
		c.held.Release()
		c.unread, c.held = nil, nil
	}
}

// took notes a read into room.
func (c *chunks) took(n int) {
	c.unread = c.unread[:len(c.unread)+n]
	if 8*n > c.size {
		c.size = min(2*max(c.size, minChunk/2), cmp.Or(c.most, maxChunk))
	}
}

// FrameReader splits a stream into frames. It reads into chunks that it never
// reuses, so a body stays valid for as long as anyone holds it.
type FrameReader struct {
	stream io.Reader
	chunks chunks
}

// NewFrameReader reads from stream.
func NewFrameReader(stream io.Reader) *FrameReader { return &FrameReader{stream: stream} }

// Next returns the next frame.
func (r *FrameReader) Next() (cluster.ShardID, []byte, error) {
	c := &r.chunks
	for failure := error(nil); ; {
		switch need, err := c.need(); {
		case err != nil:
			return 0, nil, err
		case len(c.unread) >= need:
			shard, body := c.cut(need)
			return shard, body, nil
		case failure != nil:
			return 0, nil, failure
		default:
			var n int
			n, failure = r.stream.Read(c.room(need))
			c.took(n)
		}
	}
}

// NextSize waits for the header of the next frame, and returns the length of its body.
func (r *FrameReader) NextSize() (int, error) {
	c := &r.chunks
	for len(c.unread) < frameHeader {
		n, err := r.stream.Read(c.room(frameHeader))
		if c.took(n); err != nil && len(c.unread) < frameHeader {
			return 0, err
		}
	}
	need, err := c.need()
	return need - frameHeader, err
}

// Buffered reports whether Next has a frame without reading.
func (r *FrameReader) Buffered() bool {
	need, err := r.chunks.need()
	return err == nil && len(r.chunks.unread) >= need
}
