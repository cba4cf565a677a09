package promises

import (
	"slices"
	"time"
)

// A hog builds a backlog in its partition, in the clients and in a replica. Other partitions' calls
// then pass its own, and its own wait for memory or are turned away. All are checked as ever.
func (w *worker) stepHog() {
	p := pick(w, w.hogs)
	draw := func(count int, one func() *call) []*call {
		calls := make([]*call, count)
		for i := range calls {
			calls[i] = one()
		}
		return calls
	}
	var writes []*call
	switch n := w.random.IntN(100); {
	case n < 25:
		writes = draw(500, func() *call { return w.commitOf(p) })
	case n < 45:
		writes = draw(100, func() *call { return w.saveCommit(p) })
	case n < 65:
		w.together(w.largeTimeout, slices.Concat(
			draw(24, func() *call { return &call{Kind: readCall, Partition: p.name, Looks: []look{p.everything()}} }),
			draw(8, func() *call { return w.saveCommit(p) }))...)
	default:
		for range 8 {
			w.raceRange(p, look{Start: savePrefix, End: savePrefix + "~"}, w.saveCommit(p))
		}
	}
	w.commitTogether(writes, w.largeTimeout())
	for range min(len(writes), 8) {
		w.followUp(pick(w, writes))
	}
	time.Sleep(time.Duration(w.random.IntN(1000)) * time.Millisecond)
}

// raceRange reads a range that is too wide to be looked at in one go. Then a write into it races
// a scan of it and a commit that it guards, each of which must still see one state.
func (w *worker) raceRange(p *partition, wide look, write *call) {
	read := func() *call { return &call{Kind: readCall, Partition: p.name, Looks: []look{wide}} }
	first := w.do(w.route(), read(), w.largeTimeout())
	if first.Reply.Outcome != applied {
		return
	}
	guarded := w.commitOf(p)
	guarded.Bodies[0].Guards = slices.Repeat([]op{{Kind: "range_is", Page: &first.Looks[0]}}, 1+w.random.IntN(16))
	if w.chance(60) { // the write arrives right behind the guard's first slice
		w.commitTogether([]*call{guarded, write}, 3*time.Second)
		return
	}
	route, timeout := w.route(), w.largeTimeout()
	written := make(chan struct{})
	time.AfterFunc(time.Duration(w.random.IntN(5000))*time.Microsecond, func() {
		w.do(route, write, timeout)
		close(written)
	})
	w.together(w.largeTimeout, guarded, read())
	<-written
	w.followUp(guarded)
}

// guardsWideRange reports whether o covers more than the 2,000 keys or half a MiB of one slice.
func guardsWideRange(o op) bool {
	if o.Page == nil {
		return false
	}
	bytes := 0
	for _, it := range o.Page.Items {
		size, _ := sizeOf(it.Value)
		bytes += size
	}
	return len(o.Page.Items) > 2000 || bytes > mebibyte/2
}
