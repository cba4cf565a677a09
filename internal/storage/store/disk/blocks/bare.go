package blocks

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// A bare block is a value without its key, which Pebble calls a value block. The table's ending
// has a small block with the key, Pebble's handle and the value's offset. Only release 0.6.0 wrote them.

// BareHandle returns where the value lies, given a row's handle without its prefix. It reports false for one without that offset.
func BareHandle(handle []byte) (_ block.Handle, ok bool) {
	var length, number, start, offset uint64
	for _, field := range [...]*uint64{&length, &number, &start, &offset} {
		value, n := binary.Uvarint(handle)
		if n <= 0 {
			return block.Handle{}, false
		}
		*field, handle = value, handle[n:]
	}
	return block.Handle{Offset: offset, Length: length}, true
}
