package group

import (
	"fmt"

	"github.com/klauspost/compress/s2"

	"example.com/catena/internal/base/protocol/release"
)

const (
	// An entry's first byte is its kind. kindPacked is kindData in S2's block format.
	kindData   = 0
	kindFresh  = 1
	kindPacked = 2

	// A rack's repair is megabytes of JSON. All its chains wait while that is synced and sent, and so does the leader's pulse.
	packFrom = 8 << 10
)

// pack returns the kind and the body of the entry for a proposal.
func pack(data []byte, pinned release.Level) (kind byte, body []byte) {
	if len(data) < packFrom || pinned < release.Level1 {
		return kindData, data
	}
	return kindPacked, s2.Encode(nil, data)
}

// unpack returns the proposal in an entry.
func unpack(entry []byte) ([]byte, error) {
	if entry[0] != kindPacked {
		return entry[1:], nil
	}
	data, err := s2.Decode(nil, entry[1:])
	if err != nil {
		return nil, fmt.Errorf("read a committed entry: %w", err)
	}
	return data, nil
}
