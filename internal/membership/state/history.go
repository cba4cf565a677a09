package state

import (
	"slices"
	"sort"

	"example.com/catena/internal/base/protocol/cluster"
)

type versioned[R any] struct {
	Version cluster.MapVersion `json:"version"`
	Record  R                  `json:"record"`
}

// history holds the newest record of each key, in the order of their versions.
type history[K, R comparable] struct {
	// log holds a zero record where a later one has replaced it.
	log    []versioned[R]
	keys   []K
	latest map[K]int
}

func (h *history[K, R]) get(key K) (record R) {
	if i, ok := h.latest[key]; ok {
		record = h.log[i].Record
	}
	return record
}

// accepts reports whether a record of version v may be put next.
func (h *history[K, R]) accepts(v, newest cluster.MapVersion) bool {
	return 0 < v && v <= newest && (len(h.log) == 0 || h.log[len(h.log)-1].Version <= v)
}

func (h *history[K, R]) put(key K, record R, v cluster.MapVersion) {
	var replaced R
	if h.latest == nil {
		h.latest = map[K]int{}
	}
	if i, ok := h.latest[key]; ok {
		h.log[i].Record = replaced
	}
	h.latest[key] = len(h.log)
	h.log, h.keys = append(h.log, versioned[R]{v, record}), append(h.keys, key)
	if len(h.log) <= 2*len(h.latest) {
		return
	}
	n := 0
	for i, e := range h.log {
		if e.Record != replaced {
			h.log[n], h.keys[n], h.latest[h.keys[i]] = e, h.keys[i], n
			n++
		}
	}
	clear(h.log[n:])
	h.log, h.keys = h.log[:n], h.keys[:n]
}

func (h *history[K, R]) after(since cluster.MapVersion) []versioned[R] {
	var replaced R
	first := sort.Search(len(h.log), func(i int) bool { return h.log[i].Version > since })
	return slices.DeleteFunc(slices.Clone(h.log[first:]), func(e versioned[R]) bool { return e.Record == replaced })
}

func (h *history[K, R]) recordsAfter(since cluster.MapVersion) (records []R) {
	for _, e := range h.after(since) {
		records = append(records, e.Record)
	}
	return records
}
