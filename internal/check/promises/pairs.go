package promises

import (
	"math"
	"slices"
	"strings"
	"sync"
)

const allPairs = "applied write for every pair of properties"

// A property is one value of something that is drawn for a write, such as its kind of ID.
type property struct{ of, value string }

// A pair has properties of two different things, in the order of validPairs.
type pair [2]string

// properties lists all that an owner's write can have, those of one thing together.
func (o *Options) properties() (all []property) {
	for _, thing := range [][]string{
		append([]string{"operation"}, operations...),
		{"place", "home", "guest"},
		{"lifetime", "no deadline", "long lifetime", "brief lifetime", "already due"},
		{"size", "empty value", "small value", "4 KiB", "32 KiB"},
		{"guards", "guards", "no guards"},
		append([]string{"interface"}, o.interfaces()...),
		append([]string{"ID"}, idKinds...),
	} {
		for _, value := range thing[1:] {
			all = append(all, property{thing[0], value})
		}
	}
	return all
}

func (o *Options) validPairs() (valid []pair) {
	all := o.properties()
	for i, a := range all {
		for _, b := range all[i:] {
			if a.of != b.of && fits(a.value, b.value) {
				valid = append(valid, pair{a.value, b.value})
			}
		}
	}
	return valid
}

// pairsMet has the pairs that no applied write has had yet.
type pairsMet struct {
	mu      sync.Mutex
	missing []pair
}

// note goes by the call as it was sent at a time in ms, and not by what its draw aimed at. An operation has each
// lifetime and size that its keys have during the commit. It reports whether no pair is missing any more.
func (m *pairsMet) note(c *call, via string, before state, sent int64) bool {
	b, s := c.Bodies[0], slices.Clone(before)
	held := slices.Clone(s)
	for _, o := range b.Ops {
		s.step(o.flat(), unborn)
		held = append(held, s...)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, o := range b.Ops {
		has := map[string]bool{o.operation(): true, via: true, c.idKind(): true,
			"home": o.Partition == c.Partition, "guest": o.Partition != c.Partition, "guards": len(b.Guards) > 0, "no guards": len(b.Guards) == 0}
		for _, it := range held {
			if o.flat().covers(it.Key) {
				has[it.lifetimeClass(sent)], has[it.sizeClass()] = true, true
			}
		}
		m.missing = slices.DeleteFunc(m.missing, func(p pair) bool { return has[p[0]] && has[p[1]] })
	}
	return len(m.missing) == 0
}

func (o op) operation() string {
	switch {
	case o.Kind == "add" && o.Floor != math.MinInt64:
		return boundedAdd
	case o.Kind == "delete_prefix" && o.Key == "":
		return clearPartition
	case o.ToPartition != "":
		return moveAcross
	}
	return o.Kind
}

// covers reports whether a flat operation reads or writes a key.
func (o op) covers(key string) bool {
	if o.Kind == "delete_prefix" || o.Kind == "range_is" {
		return strings.HasPrefix(key, o.Key)
	}
	return key == o.Key || key == o.To
}

func (it *item) lifetimeClass(sent int64) string {
	switch left := it.earliestEnd(sent) - sent; {
	case it.Deadline == 0:
		return "no deadline"
	case left <= 0:
		return "already due"
	case left <= brief:
		return "brief lifetime"
	}
	return "long lifetime"
}

func (it *item) sizeClass() string {
	switch size, _ := sizeOf(it.Value); {
	case it.Kind != bytesKind:
		return it.Kind
	case size >= drafted:
		return "32 KiB"
	case size >= storedApart:
		return "4 KiB"
	case it.Value == "":
		return "empty value"
	}
	return "small value"
}
