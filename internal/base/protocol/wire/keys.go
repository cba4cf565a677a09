package wire

import "bytes"

// Before reports whether key lies before the end of a range. An empty end is no end.
func Before(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }

// PrefixEnd returns the first key after all that have the prefix, or nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for n := len(prefix); n > 0; n-- {
		if prefix[n-1] != 0xff {
			end := bytes.Clone(prefix[:n])
			end[n-1]++
			return end
		}
	}
	return nil
}

// After returns the least key that follows key, in memory of its own.
func After(key []byte) []byte { return append(key[:len(key):len(key)], 0) }
