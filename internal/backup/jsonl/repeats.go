package jsonl

import (
	"bytes"
	"crypto/sha256"

	"example.com/catena/internal/base/protocol/wire"
)

// repeats finds the lines that a later line for the same key overrules. A key
// that is greater than all before it in its partition repeats none and is not
// kept, so the file of an export takes no memory for its keys.
type repeats struct {
	// greatest has each partition's greatest key so far.
	greatest map[string]*[]byte
	// lastLine has the last line of each key that came out of order.
	lastLine map[keyHash]int64
}

func newRepeats() *repeats {
	return &repeats{greatest: map[string]*[]byte{}, lastLine: map[keyHash]int64{}}
}

// note takes every row, in the order of the lines.
func (p *repeats) note(r row) {
	switch greatest := p.greatest[string(r.partition)]; {
	case greatest == nil:
		p.greatest[string(r.partition)] = new(r.key)
	case bytes.Compare(r.key, *greatest) > 0:
		*greatest = r.key
	default:
		p.lastLine[r.hash()] = r.line
	}
}

// overruled may be asked once all rows have been noted.
func (p *repeats) overruled(r row) bool { return len(p.lastLine) > 0 && p.lastLine[r.hash()] > r.line }

// keyHash stands for a partition and a key. Players choose those, and two with one hash would lose a line.
type keyHash [16]byte

func (r *row) hash() keyHash { return hashOf(r.partition, r.key) }

func hashOf(partition, name []byte) keyHash {
	sum := sha256.Sum256(append(wire.AppendBytes(nil, partition), name...))
	return keyHash(sum[:])
}
