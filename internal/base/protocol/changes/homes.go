package changes

import (
	"encoding/base64"
	"encoding/binary"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// HomesQuery has the Homes of a poll. Release 0.7.0 ignores it.
const HomesQuery = "homes"

// Homes narrows a question for parts to the commits that a recovered shard may have lost.
type Homes struct {
	Ranges []cluster.HashRange
	// Before is a time by which their calls had reached the shard. A guest serves nothing while it holds a part of one, since that may yet apply.
	Before int64
}

// Has reports whether a partition is one of the homes.
func (h *Homes) Has(partition []byte) bool {
	hash := cluster.HashOfBytes(partition)
	return slices.ContainsFunc(h.Ranges, func(r cluster.HashRange) bool { return r.Has(hash) })
}

// Encode returns the value of HomesQuery.
func (h *Homes) Encode() string {
	b := binary.AppendVarint(nil, h.Before)
	for _, r := range h.Ranges {
		b = appendHashes(appendHashes(b, r.First), r.Last+1)
	}
	return base64.RawURLEncoding.EncodeToString(b)
}

// DecodeHomes reads what Encode wrote, and returns nil for an empty text.
func DecodeHomes(text string) (*Homes, error) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(b) == 0 {
		return nil, err
	}
	d := wire.NewDecoder(b)
	h := &Homes{Before: d.Varint()}
	for d.More() {
		h.Ranges = append(h.Ranges, cluster.HashRange{First: decodeHashes(&d), Last: decodeHashes(&d) - 1})
	}
	return h, d.Err()
}

// HomeOf returns that of an encoded body which IsJoint.
func HomeOf(body []byte) []byte {
	d := wire.NewDecoder(body)
	first := d.Byte()
	if d.Bytes(); first&hasID != 0 {
		d.Bytes()
	}
	if first&hasVerdict != 0 {
		d.Bytes()
	}
	if partitions := wire.DecodeList[[]byte](&d); len(partitions) > 0 {
		return partitions[0]
	}
	return nil
}
