package cluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
)

// Hash places a partition. It is part of the data format.
type Hash uint64

// HashOf returns a partition's hash.
func HashOf(partition string) Hash { return Hash(xxh3.HashString(partition)) }

// HashOfBytes is HashOf without a copy.
func HashOfBytes(partition []byte) Hash { return Hash(xxh3.Hash(partition)) }

func (h Hash) String() string { return fmt.Sprintf("%016x", uint64(h)) }

// MarshalText writes hexadecimal digits, since JSON's numbers do not hold 64 bits.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (h *Hash) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	*h = Hash(n)
	return err
}

// HashRange is the hashes from First to Last, both included.
type HashRange struct {
	First Hash `json:"first"`
	Last  Hash `json:"last"`
}

// Alone returns the range that has only h.
func (h Hash) Alone() HashRange { return HashRange{h, h} }

// AllHashes is the range that has every partition.
var AllHashes = HashRange{0, math.MaxUint64}

func (r HashRange) String() string { return fmt.Sprintf("%v-%v", r.First, r.Last) }

// Has reports whether h lies in the range.
func (r HashRange) Has(h Hash) bool { return r.First <= h && h <= r.Last }

// Overlaps reports whether two ranges share a hash.
func (r HashRange) Overlaps(other HashRange) bool {
	return r.First <= other.Last && other.First <= r.Last
}

// Within returns the part of r that lies in other. The two must overlap.
func (r HashRange) Within(other HashRange) HashRange {
	return HashRange{max(r.First, other.First), min(r.Last, other.Last)}
}

// Ownership says that a range has gone to a shard.
type Ownership struct {
	HashRange
	Shard ShardID `json:"shard"`
	// Since is the version of the record that said so, or zero for a founding range. A hash's
	// versions rise from one owner to the next, so of two words on it the higher is the later.
	Since uint64 `json:"since,string"`
}

func (o Ownership) String() string {
	return fmt.Sprintf("%v in shard %d since %d", o.HashRange, o.Shard, o.Since)
}

// Unowned sorts what shards say that they own of a range, and returns the parts that none has. It is an error if two share any.
func Unowned(owned []Ownership, whole HashRange) (gaps []HashRange, _ error) {
	slices.SortFunc(owned, func(a, b Ownership) int { return cmp.Compare(a.First, b.First) })
	next := whole.First
	for i, o := range owned {
		if i > 0 && owned[i-1].Has(o.First) {
			return gaps, fmt.Errorf("shards %d and %d both own the hashes %v", owned[i-1].Shard, o.Shard, owned[i-1].Within(o.HashRange))
		}
		if o.First > next {
			gaps = append(gaps, HashRange{next, o.First - 1})
		}
		next = o.Last + 1
	}
	if len(owned) == 0 || owned[len(owned)-1].Last < whole.Last {
		gaps = append(gaps, HashRange{next, whole.Last})
	}
	return gaps, nil
}

// RangeTable has the ranges that have changed hands, in order and without overlaps. A shard's own
// table has those that have come to it or gone from it. A table is never changed once it is made.
type RangeTable []Ownership

func (t RangeTable) String() string { return fmt.Sprint([]Ownership(t)) }

// Check returns an error unless the ranges are in order, and name shards that can exist.
func (t RangeTable) Check() error {
	for i, o := range t {
		if o.First > o.Last || i > 0 && o.First <= t[i-1].Last || o.Shard >= MaxShards {
			return fmt.Errorf("the range %v of shard %d does not fit its table", o.HashRange, o.Shard)
		}
	}
	return nil
}

// UnmarshalJSON takes only a table that passes Check.
func (t *RangeTable) UnmarshalJSON(data []byte) error {
	var list []Ownership
	if err := json.Unmarshal(data, &list); err != nil {
		return err
	}
	*t = list
	return t.Check()
}

// search returns the index of the first range that does not end before h, and whether it has h.
// Every call comes here, and a branch on a hash would be mispredicted half of the time.
func (t RangeTable) search(h Hash) (int, bool) {
	i := 0
	for left := len(t); left > 0; left /= 2 {
		_, before := bits.Sub64(uint64(t[i+left/2].Last), uint64(h), 0)
		i += (left - left/2) & -int(before)
	}
	return i, i < len(t) && t[i].First <= h
}

// With returns a table in which o replaces whatever t says of its range.
func (t RangeTable) With(o Ownership) RangeTable {
	return join(t, RangeTable{o}, func(_, _ Ownership) bool { return true })
}

// Latest returns a table that has, for each hash, the word with the highest Since.
func Latest(tables []RangeTable) RangeTable {
	switch half := len(tables) / 2; len(tables) {
	case 0:
		return nil
	case 1:
		return tables[0]
	default:
		return join(Latest(tables[:half]), Latest(tables[half:]), func(a, b Ownership) bool { return b.Since > a.Since })
	}
}

// join makes one table of two. Where both speak of a hash, yields says whether the first gives way.
func join(first, second RangeTable, yields func(a, b Ownership) bool) (joined RangeTable) {
	for h := Hash(0); ; h++ {
		a, inFirst := first.at(h)
		b, inSecond := second.at(h)
		piece := HashRange{h, min(a.Last, b.Last)}
		if inSecond && (!inFirst || yields(a, b)) {
			a = b
		}
		if a.HashRange = piece; inFirst || inSecond {
			joined = joined.extend(a)
		}
		if h = piece.Last; h == AllHashes.Last {
			return slices.Clip(joined)
		}
	}
}

// at returns what the table says of h. If that is nothing, it returns the range of the gap.
func (t RangeTable) at(h Hash) (_ Ownership, found bool) {
	i, found := t.search(h)
	if found {
		return t[i], true
	}
	gap := AllHashes
	if i > 0 {
		gap.First = t[i-1].Last + 1
	}
	if i < len(t) {
		gap.Last = t[i].First - 1
	}
	return Ownership{HashRange: gap}, false
}

// extend appends o, or lengthens the last range if o only continues it.
func (t RangeTable) extend(o Ownership) RangeTable {
	if n := len(t) - 1; n >= 0 && t[n].Last+1 == o.First && t[n].Shard == o.Shard && t[n].Since == o.Since {
		t[n].Last = o.Last
		return t
	}
	return append(t, o)
}

// IsOneHash reports whether ranges are those of a shard that isolates a partition.
func IsOneHash(ranges []HashRange) bool { return len(ranges) == 1 && ranges[0].First == ranges[0].Last }
