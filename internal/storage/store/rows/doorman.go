package rows

import "math/bits"

// doorman remembers roughly which keys were read from the disk lately. Under
// uneven traffic most are not wanted again soon, and each would push out a row that is.
// It has a byte of each key's hash, which a later key may overwrite.
type doorman struct{ seen []uint8 }

// knows notes a key, and reports whether it was among about the last span others.
func (d *doorman) knows(hash uint64, span int) bool {
	const least = 256
	if span = max(span, least); span > 2*len(d.seen) || 4*span < len(d.seen) {
		d.seen = make([]uint8, span)
	}
	i, _ := bits.Mul64(hash, uint64(len(d.seen)))
	known := d.seen[i] == uint8(hash)
	d.seen[i] = uint8(hash)
	return known
}
