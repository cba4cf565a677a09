package transport

import (
	"encoding/binary"
	"fmt"
	"io"

	"example.com/catena/internal/base/cluster"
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
func EndFrame(frame []byte) { binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeader)) }

const (
	minChunk = 4 << 10
	maxChunk = 256 << 10
)

// FrameReader splits a stream into frames. It reads into chunks that it never
// reuses, so a body stays valid for as long as anyone holds it. Chunks grow
// only on a stream that fills them in one read, which keeps quiet ones small.
type FrameReader struct {
	stream io.Reader
	unread []byte
	chunk  int
}

// NewFrameReader reads from stream.
func NewFrameReader(stream io.Reader) *FrameReader {
	return &FrameReader{stream: stream, chunk: minChunk}
}

// Next returns the next frame.
func (r *FrameReader) Next() (cluster.ShardID, []byte, error) {
	if err := r.fill(frameHeader); err != nil {
		return 0, nil, err
	}
	size := binary.LittleEndian.Uint32(r.unread)
	if size > MaxFrame {
		return 0, nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", size, MaxFrame)
	}
	end := frameHeader + int(size)
	if err := r.fill(end); err != nil {
		return 0, nil, err
	}
	frame := r.unread[:end:end]
	r.unread = r.unread[end:]
	return cluster.ShardID(binary.LittleEndian.Uint32(frame[4:])), frame[frameHeader:], nil
}

// Buffered reports whether Next has a frame without reading.
func (r *FrameReader) Buffered() bool {
	return len(r.unread) >= frameHeader && uint64(len(r.unread)-frameHeader) >= uint64(binary.LittleEndian.Uint32(r.unread))
}

func (r *FrameReader) fill(need int) error {
	for len(r.unread) < need {
		// A header alone cannot claim much memory: room grows with what has arrived.
		if cap(r.unread) < min(need, maxChunk) || len(r.unread) == cap(r.unread) {
			room := min(need, max(8*len(r.unread), maxChunk))
			r.unread = append(make([]byte, 0, max(room, r.chunk)), r.unread...)
		}
		n, err := r.stream.Read(r.unread[len(r.unread):cap(r.unread)])
		r.unread = r.unread[:len(r.unread)+n]
		if 8*n > r.chunk {
			r.chunk = min(2*r.chunk, maxChunk)
		}
		if err != nil && len(r.unread) < need {
			return err
		}
	}
	return nil
}
