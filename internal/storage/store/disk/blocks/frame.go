// Package blocks makes a Pebble table from blocks of one value each.
//
// Pebble's own writer takes a whole table at once, in the order of its keys.
// Here a value becomes a block by itself, wherever and whenever it is written,
// and the index follows later. So the log can write a value where the database will keep it.
package blocks

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// Sum is the checksum that ends a block.
type Sum uint32

// Place is where a block lies in its file, with its trailer.
type Place struct {
	Offset, Size uint32
	// Bare says that it has no key.
	Bare bool
}

// End returns the offset of the next block.
func (p Place) End() uint32 { return p.Offset + p.Size }

const (
	// keyTrailerSize is a key's sequence number and kind.
	keyTrailerSize = 8
	// afterValue is the block's one restart point, their count, and its trailer.
	afterValue = 4 + 4 + block.TrailerLen
	sumSize    = 4
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Frame is a block in three parts, so that the value need not be copied.
type Frame struct{ Before, Value, After []byte }

// NewFrame returns the block that sets key to value.
func NewFrame(key, value []byte) Frame {
	const sharedWithLastKey, firstRestart, restarts = 0, 0, 1
	b := make([]byte, 0, 3*binary.MaxVarintLen32+len(key)+keyTrailerSize+1+afterValue)
	b = binary.AppendUvarint(append(b, sharedWithLastKey), uint64(len(key)+keyTrailerSize))
	b = binary.AppendUvarint(b, uint64(1+len(value)))
	b = le.AppendUint64(append(b, key...), uint64(setKey(key).Trailer))
	before := append(b, byte(block.InPlaceValuePrefix(false)))
	after := le.AppendUint32(le.AppendUint32(before[len(before):], firstRestart), restarts)
	after = append(after, byte(block.NoCompressionIndicator))
	return Frame{before, value, le.AppendUint32(after, uint32(checksum(before, value, after)))}
}

// Size returns the length of the block.
func (f Frame) Size() int { return len(f.Before) + len(f.Value) + len(f.After) }

// At returns the block's place if it is written at that offset.
func (f Frame) At(offset uint32) Place { return Place{Offset: offset, Size: uint32(f.Size())} }

// Sum returns the block's checksum.
func (f Frame) Sum() Sum { return Sum(le.Uint32(f.After[len(f.After)-sumSize:])) }

// Value returns the value in a Frame's bytes, if they are intact and have that checksum.
func Value(b []byte, bare bool, sum Sum) (value []byte, ok bool) {
	if len(b) <= afterValue || Sum(le.Uint32(b[len(b)-sumSize:])) != sum || checksum(b[:len(b)-sumSize]) != sum {
		return nil, false
	}
	if bare {
		return b[:len(b)-block.TrailerLen], true
	}
	_, n := binary.Uvarint(b[1:])
	prefixed, _ := binary.Uvarint(b[1+max(n, 0):])
	end := len(b) - afterValue
	if prefixed == 0 || prefixed > uint64(end) {
		return nil, false
	}
	return b[end-int(prefixed-1) : end], true
}

// checksum is a CRC-32C, masked as the format of tables asks.
func checksum(parts ...[]byte) Sum {
	const maskRotation, maskOffset = 17, 0xa282ead8
	var crc uint32
	for _, part := range parts {
		crc = crc32.Update(crc, castagnoli, part)
	}
	return Sum(bits.RotateLeft32(crc, maskRotation) + maskOffset)
}

// setKey has no sequence number, since an ingestion gives the whole table one.
func setKey(key []byte) pebble.InternalKey {
	return pebble.MakeInternalKey(key, 0, pebble.InternalKeyKindSet)
}
