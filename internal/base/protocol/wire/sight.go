package wire

import (
	"slices"
)

// Sight is a set of partitions: those that start with one of its prefixes, or all if it has none.
type Sight []string

// Covers reports whether a partition is in the set.
func (s Sight) Covers(partition []byte) bool {
	return len(s) == 0 || slices.ContainsFunc(s, func(p string) bool { return len(partition) >= len(p) && string(partition[:len(p)]) == p })
}
