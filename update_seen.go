package catena

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"example.com/catena/internal/base/protocol/wire"
)

// seen is the stored data that a run has read in one partition, and the guards that revalidate it.
type seen struct {
	got map[string]Value
	// pages have no digests, since short ones that adjoin are kept as one.
	pages []Page
	// spans has one entry for each guard of a range.
	spans []span
	// guards has the encoded guards of got and spans. They name no partition.
	guards []byte
}

// span is a range that has been read, with the length of all its keys.
type span struct {
	Range
	digest   wire.Digest
	keyBytes int
}

func (s span) guard() Condition { return RangeUnchanged(s.Range, Digest(s.digest)) }

// adjoins reports whether next begins where r ends, and neither is empty.
func (r Range) adjoins(next Range) bool {
	return r.End == next.Start && r.End != "" && r.Contains(r.Start) && next.Contains(next.Start)
}

func (s *seen) addValue(key string, v Value) {
	s.got[key] = v
	s.addGuard(VersionIs(key, v.Version))
}

func (s *seen) addGuard(c Condition) { s.guards = c.op.Append(s.guards) }

func (s *seen) addPage(page Page) {
	read := span{Range: page.Covered, digest: wire.Digest(page.Digest)}
	for i := range page.Items {
		read.keyBytes += len(page.Items[i].Key)
	}
	s.spans = append(s.spans, read)
	s.addGuard(read.guard())
	if n := len(s.pages); n > 0 && len(s.pages[n-1].Items) < leastPage && s.pages[n-1].Covered.adjoins(page.Covered) {
		last := &s.pages[n-1]
		last.Items, last.Covered.End = append(last.Items, page.Items...), page.Covered.End
		return
	}
	s.pages = append(s.pages, Page{Items: page.Items, Covered: page.Covered})
}

// join makes one guard of those of adjoining pages.
func (s *seen) join() {
	slices.SortStableFunc(s.spans, func(a, b span) int { return strings.Compare(a.Start, b.Start) })
	var joined []span
	// Spans may overlap, so the one that another adjoins need not be the last.
	endingAt := map[string]int{}
	for _, next := range s.spans {
		i, found := endingAt[next.Start]
		if found && joined[i].adjoins(next.Range) && joined[i].keyBytes+next.keyBytes <= wire.MaxGuardedKeyBytes {
			last := &joined[i]
			last.End, last.digest, last.keyBytes = next.End, last.digest.Plus(next.digest), last.keyBytes+next.keyBytes
		} else {
			i, joined = len(joined), append(joined, next)
		}
		endingAt[next.End] = i
	}
	s.spans, s.guards = joined, nil
	for _, key := range slices.Sorted(maps.Keys(s.got)) {
		s.addGuard(VersionIs(key, s.got[key].Version))
	}
	for _, read := range s.spans {
		s.addGuard(read.guard())
	}
}

// gaps yields the range from the end of each span to the start of the next, or to one of ahead, if they do not adjoin.
func (s *seen) gaps(ahead []string) iter.Seq[Range] {
	starts := slices.Clone(ahead)
	for _, read := range s.spans {
		starts = append(starts, read.Start)
	}
	slices.Sort(starts)
	return func(yield func(Range) bool) {
		for _, read := range s.spans {
			i, adjoins := slices.BinarySearch(starts, read.End)
			if read.End != "" && read.Contains(read.Start) && !adjoins && i < len(starts) && !yield(Range{read.End, starts[i]}) {
				return
			}
		}
	}
}

// from returns the items from key on of a page that covers it, and that page's range.
func (s *seen) from(key string) (_ []Item, covered Range, known bool) {
	for _, page := range slices.Backward(s.pages) {
		if page.Covered.Contains(key) {
			return page.Items[placeOf(page.Items, key):], page.Covered, true
		}
	}
	return nil, Range{}, false
}

// placeOf returns the index of the first item that is not before key.
func placeOf(items []Item, key string) int {
	i, _ := slices.BinarySearchFunc(items, key, func(item Item, key string) int { return strings.Compare(item.Key, key) })
	return i
}

// value returns a key's value, if it has been read.
func (s *seen) value(key string) (_ Value, known bool) {
	if v, ok := s.got[key]; ok {
		return v, true
	}
	items, _, known := s.from(key)
	if len(items) > 0 && items[0].Key == key {
		return items[0].Value, true
	}
	return Value{}, known
}
