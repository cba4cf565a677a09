package catena

import (
	"slices"
	"strings"

	"example.com/catena/internal/base/protocol/wire"
)

// A page of a run's scan has at most leastPage keys, or one in pageShare of those before it.
// So no read keeps a replica busy for long, and a large scan has few guards.
const (
	leastPage = 10_000
	pageShare = 64
)

// Scan reads the first limit keys of a range, or all of them if limit is zero.
// The run conflicts if a key is added, changed or removed in the part it read.
func (r *Run) Scan(keys Range, limit int) ([]Item, error) { return r.scan(wire.OpScan, keys, limit) }

// ScanReverse is Scan from the range's last key down.
func (r *Run) ScanReverse(keys Range, limit int) ([]Item, error) {
	return r.scan(wire.OpScanReverse, keys, limit)
}

func (r *Run) scan(code wire.OpCode, rest Range, limit int) ([]Item, error) {
	next := r.nextPage
	if code == wire.OpScanReverse {
		next = r.lastPage
	}
	if limit < 0 {
		_, err := r.read(r.newQuery().Scan(rest, limit))
		return nil, err
	}
	var parts [][]Item
	for count, changes := 0, r.changes(); ; {
		want := max(leastPage, count/pageShare)
		if limit > 0 {
			want = min(want, min(want, limit-count)+removedFrom(changes, rest))
		}
		page, err := next(changes, rest, want)
		if err != nil {
			return nil, err
		}
		items, err := r.withChanges(changes, page)
		if err != nil {
			return nil, err
		}
		if code == wire.OpScanReverse {
			items = slices.Clone(items)
			slices.Reverse(items)
		}
		if limit > 0 && count+len(items) >= limit {
			return ownCopy(append(parts, items[:limit-count])), nil
		}
		parts, count = append(parts, items), count+len(items)
		if page.Next == "" {
			return ownCopy(parts), nil
		}
		_, rest = rest.cut(code, page.Next)
	}
}

// removedFrom counts the single keys that the changes take out of a range. A page may hold all of them.
func removedFrom(changes []wire.Op, rest Range) (keys int) {
	for _, op := range changes {
		if (op.Code == wire.OpDelete || op.Code == wire.OpMove) && rest.Contains(string(op.Key)) {
			keys++
		}
	}
	return keys
}

// nextPage returns up to want stored keys from the start of rest. It reads none that the run has read already, or has deleted by a prefix.
func (r *Run) nextPage(changes []wire.Op, rest Range, want int) (*Page, error) {
	if deleted, found := deletedPrefixOf(changes, rest.Start); found {
		return pageUpTo(deleted.End, rest, nil), nil
	}
	if items, covered, known := r.seen.from(rest.Start); known {
		if len(items) > want {
			return pageUpTo(items[want].Key, rest, items[:want]), nil
		}
		return pageUpTo(covered.End, rest, items), nil
	}
	r.makeRoom(2, rest.Start)
	return r.readPage(wire.OpScan, rest, want)
}

// lastPage returns the last stored keys of rest, in ascending order. After a prefix is deleted, small pages could be many and all empty.
func (r *Run) lastPage(changes []wire.Op, rest Range, want int) (*Page, error) {
	if _, among := deletedPrefixOf(changes, rest.End); among {
		want = max(want, leastPage)
	}
	r.makeRoom(2)
	return r.readPage(wire.OpScanReverse, rest, want)
}

// readPage returns the keys in ascending order.
func (r *Run) readPage(code wire.OpCode, rest Range, want int) (*Page, error) {
	s, err := r.read(r.newQuery().page(code, rest, want))
	if err != nil {
		return nil, err
	}
	if code == wire.OpScanReverse {
		slices.Reverse(s.Pages[0].Items)
	}
	r.seen.addPage(s.Pages[0])
	return &s.Pages[0], nil
}

// deletedPrefixOf returns the range of a prefix of key that the changes delete.
func deletedPrefixOf(changes []wire.Op, key string) (_ Range, found bool) {
	for _, op := range changes {
		if op.Code == wire.OpDeletePrefix && strings.HasPrefix(key, string(op.Key)) {
			return Prefix(string(op.Key)), true
		}
	}
	return Range{}, false
}

// pageUpTo returns the page of rest that is made of items, which are all the keys before end.
func pageUpTo(end string, rest Range, items []Item) *Page {
	if end != "" && rest.Contains(end) {
		return &Page{Items: items, Next: end, Covered: Range{rest.Start, end}}
	}
	if rest.End != "" {
		items = items[:placeOf(items, rest.End)]
	}
	return &Page{Items: items, Covered: rest}
}

// ownCopy joins items into a list that the function may change without harm to the run.
func ownCopy(parts [][]Item) []Item {
	items := slices.Concat(parts...)
	for i := range items {
		items[i].Bytes = slices.Clone(items[i].Bytes)
	}
	return items
}

// withChanges returns a page's range as the run's changes leave it.
func (r *Run) withChanges(changes []wire.Op, page *Page) ([]Item, error) {
	if len(changes) == 0 {
		return page.Items, nil
	}
	keys := make([]string, len(page.Items))
	for i, item := range page.Items {
		keys[i] = item.Key
	}
	for _, op := range changes {
		key := string(op.Key)
		if op.Code == wire.OpMove {
			key = string(op.Value)
		}
		if op.Code != wire.OpDeletePrefix && page.Covered.Contains(key) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	values, err := r.getInParts(keys)
	var items []Item
	for i, v := range values {
		if v.Exists() {
			items = append(items, Item{keys[i], v})
		}
	}
	return items, err
}

// getInParts is GetMany for values that may not fit one reply, as those that the run has moved. Their sizes are not known beforehand.
func (r *Run) getInParts(keys []string) ([]Value, error) {
	sound := r.failure == nil
	values, err := r.GetMany(keys...)
	if !sound || OutcomeOf(err) != Invalid || len(keys) < 2 {
		return values, err
	}
	r.failure = nil
	if values, err = r.getInParts(keys[:len(keys)/2]); err != nil {
		return nil, err
	}
	rest, err := r.getInParts(keys[len(keys)/2:])
	return append(values, rest...), err
}
