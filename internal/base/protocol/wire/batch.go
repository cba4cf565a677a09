package wire

import (
	"encoding/binary"
	"math"
	"time"
)

// ClientPath is where a node upgrades a connection to the client protocol.
// Each frame from the client is a run of calls for one shard, and each frame
// from the node a run of answers, in any order.
const ClientPath = "/v1/client"

// Tag pairs an answer with its call. The client chooses it.
type Tag uint64

// AppendCall adds an encoded Request to a frame. The node drops the call if it
// is still queued after patience, which has a resolution of a millisecond.
func AppendCall(b []byte, tag Tag, patience time.Duration, request []byte) []byte {
	b = binary.AppendUvarint(b, uint64(tag))
	b = binary.AppendUvarint(b, uint64(max(patience.Milliseconds(), 1)))
	return AppendBytes(b, request)
}

// DecodeCall reads what AppendCall wrote. The request is never empty.
func DecodeCall(d *Decoder) (tag Tag, patience time.Duration, request []byte) {
	const day = uint64(24 * time.Hour / time.Millisecond)
	tag, patience, request = Tag(d.Uvarint()), time.Duration(min(d.Uvarint(), day))*time.Millisecond, d.Bytes()
	if len(request) == 0 {
		d.Fail()
	}
	return tag, patience, request
}

// NodesTag is that of no call, so a client that does not know it ignores it. Its reply is the version of the map
// from which on the cluster has had its present nodes. That is all that an idle client needs to keep up with.
// The highest tag has another meaning to some released clients.
const NodesTag = Tag(math.MaxUint64 - 1)

// LatchedTag is that of no call either. Its reply is the tag of a large write that waits for a long call, and comes again and again while it does.
const LatchedTag = NodesTag - 1

// Intake is what an empty frame from a node says in the place of a shard. The zero value says only that the node is alive.
type Intake uint32

// IntakeOf says that the node has so many of the connection's frames whole, and has lately taken more in or waits for memory to do so.
// The one count in 2^32 that makes the zero value is merely not told.
func IntakeOf(frames uint32) Intake { return Intake(frames + 1) }

// Frames undoes IntakeOf.
func (i Intake) Frames() (frames uint32, moves bool) { return uint32(i) - 1, i != 0 }

// AppendAnswer adds a reply, which starts with an Outcome, to a frame.
func AppendAnswer(b []byte, tag Tag, reply []byte) []byte {
	return AppendBytes(binary.AppendUvarint(b, uint64(tag)), reply)
}

// DecodeAnswer reads what AppendAnswer wrote.
func DecodeAnswer(d *Decoder) (tag Tag, reply []byte) { return Tag(d.Uvarint()), d.Bytes() }

// Large is the size from which a request, a reply or a message is large. A large write travels apart
// from the smaller ones, so that it holds none of them up. Anything large may have to wait for memory.
const Large = 32 << 10

// StartsLarge reports whether the first call of a frame is large, given the frame's first bytes.
func StartsLarge(start []byte) bool {
	d := NewDecoder(start)
	_, _ = d.Uvarint(), d.Uvarint()
	return d.Uvarint() >= Large
}
