package consume

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"sort"
	"strings"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// Cursor is how far a consumer has come. Its places are in the order of their ranges, and do not overlap.
type Cursor struct {
	Cluster cluster.ID
	Places  []changes.Place
}

// cursorFormat starts the text. The rest is base64, and ends with a checksum.
const cursorFormat = "c1."

var errNoCursor = errors.New("the cursor is not one that the change feed has given, or it has been cut short")

func (c Cursor) String() string {
	b := changes.AppendPlaces(wire.AppendBytes(nil, c.Cluster), c.Places)
	return cursorFormat + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

// ParseCursor reads what String wrote.
func ParseCursor(text string) (Cursor, error) {
	text, known := strings.CutPrefix(strings.TrimSpace(text), cursorFormat)
	b, err := base64.RawURLEncoding.DecodeString(text)
	end := len(b) - crc32.Size
	if !known || err != nil || end < 0 || crc32.ChecksumIEEE(b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return Cursor{}, errNoCursor
	}
	d := wire.NewDecoder(b[:end])
	c := Cursor{cluster.ID(d.Bytes()), changes.DecodePlaces(&d)}
	for i, p := range c.Places {
		if p.Stage == changes.Starting || i > 0 && p.First <= c.Places[i-1].Last {
			d.Fail()
		}
	}
	if d.Err() != nil || d.More() || len(c.Places) == 0 || c.Cluster == "" {
		return Cursor{}, errNoCursor
	}
	return c, nil
}

// IsOfOnePartition reports whether it follows a single one, of which it has only the hash.
func (c Cursor) IsOfOnePartition() bool {
	return len(c.Places) == 1 && c.Places[0].First == c.Places[0].Last
}

// Within returns the part of the cursor that lies in a range, and whether that is all of the range.
func (c Cursor) Within(r cluster.HashRange) (Cursor, bool) {
	part := Cursor{Cluster: c.Cluster}
	for _, p := range c.Places {
		if p.Overlaps(r) {
			p.HashRange = p.Within(r)
			part.Places = append(part.Places, p)
		}
	}
	return part, changes.Covers(part.Places, r)
}

// Step is a record of a batch.
type Step struct {
	Hash    cluster.Hash
	Version wire.Version
}

// Amid returns the cursor after the first n records of a batch that leads from c to next. A place stays as it is
// unless its records are known to be in one shard's order, and so does one amid a snapshot.
func (c Cursor) Amid(next Cursor, batch []Step, n int) Cursor {
	amid := Cursor{c.Cluster, slices.Clone(c.Places)}
	versions := map[int][]wire.Version{}
	for i, step := range batch {
		at := sort.Search(len(c.Places)-1, func(at int) bool { return c.Places[at].Last >= step.Hash })
		if versions[at] = append(versions[at], step.Version); i < n {
			amid.Places[at].Version = step.Version
		}
	}
	for at, own := range versions {
		p := c.Places[at]
		stays := slices.ContainsFunc(next.Places, func(later changes.Place) bool {
			later.Version = p.Version
			return later == p
		})
		if !stays || p.Stage != changes.Reading || p.Copying || !slices.IsSorted(own) {
			amid.Places[at] = p
		}
	}
	return amid
}
