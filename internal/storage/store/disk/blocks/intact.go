package blocks

// Intact reports whether any block of a table, with its trailer, passes its check.
// Pebble's own check would go on to search a damaged block for the flipped bit, which can take minutes.
func Intact(b []byte) bool {
	end := len(b) - sumSize
	return checksum(b[:end]) == Sum(le.Uint32(b[end:]))
}
