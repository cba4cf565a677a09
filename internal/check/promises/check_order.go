package promises

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"
)

// clockSlack allows for the difference between the cluster's clocks and this program's.
const clockSlack = time.Second

// An event needs a place in the partition's order, between its start and its end.
// Position p is the state after p commits.
type event struct {
	start, end int64
	position   int
	commits    bool             // it leads from position-1 to position
	explains   func(state) bool // set if the position is not known
	promise    string
	about      any
}

// A timeline is a partition's commits in the order of their versions, and the states between.
type timeline struct {
	commits []*fate
	states  []state
}

// checkOrder demands that one serial order explains every reply and respects real time.
func (k *checker) checkOrder(fates []*fate, calls []*call) {
	line, sound := k.replay(fates)
	if !sound {
		return
	}
	var events []*event
	for i, f := range line.commits {
		events = append(events, &event{start: f.start, end: f.end, position: i + 1, commits: true, about: f.calls})
	}
	for _, f := range fates {
		if f.reply.Outcome == refused {
			events = append(events, &event{start: f.start, end: f.end, promise: promiseSerial, about: f.calls,
				explains: func(s state) bool { return earns(s, f.bodies, f.reply) }})
		}
	}
	for _, c := range calls {
		events = append(events, k.observations(line, c)...)
	}
	k.place(line, events)
	k.checkStandstill(events)
	for _, c := range calls {
		if c.Kind == restoredCall {
			k.checkRestored(line, events, c, calls)
		}
	}
}

// replay runs the applied writes on the model. After one that differs, the rest would be noise.
func (k *checker) replay(fates []*fate) (line timeline, sound bool) {
	line.commits = slices.DeleteFunc(slices.Clone(fates), func(f *fate) bool { return f.reply.Outcome != applied })
	slices.SortFunc(line.commits, func(a, b *fate) int { return cmp.Compare(a.reply.Version, b.reply.Version) })
	line.states = []state{nil}
	var last uint64
	for i, f := range line.commits {
		if f.reply.Version == last {
			k.fail(promiseVersions, "%v and %v", line.commits[max(i-1, 0)].calls, f.calls)
			return line, false
		}
		last = f.reply.Version
		before := line.states[i]
		after, want := before.run(f.bodies[0], last)
		if !before.fits(f.bodies[0]) || want.Outcome != applied || f.reported && !want.same(f.reply) {
			k.fail(promiseSerial, "%v\n  body %s\n  on state %s\n  should give %+v", f.calls, show(f.bodies[0]), show(before), want)
			return line, false
		}
		line.states = append(line.states, after)
	}
	return line, true
}

// earns reports whether one of the bodies gets this refusal or conflict in s.
func earns(s state, bodies []*body, got reply) bool {
	return slices.ContainsFunc(bodies, func(b *body) bool {
		_, want := s.run(b, unborn)
		return want.same(got) && s.fits(b)
	})
}

// observations returns what a call tells about the data without changing it.
func (k *checker) observations(line timeline, c *call) []*event {
	e := &event{start: c.Start, end: c.End, promise: promiseSnapshot, about: c}
	switch {
	case c.Kind == updateCall:
		var events []*event
		for _, b := range c.Bodies {
			events = append(events, &event{start: b.Start, end: b.End, promise: promiseSnapshot, about: b,
				explains: func(s state) bool { return s.fits(b) }})
		}
		return events
	case c.Kind == commitCall && c.Reply.Outcome == conflict:
		e.explains = func(s state) bool { return earns(s, c.Bodies, c.Reply) }
	case c.Kind == readCall && c.Reply.Outcome == conflict && !c.Versioned: // ScanAll makes its own guards
		if !line.disturbs(c) {
			k.fail(promiseSnapshot, "no write during the call changed the range of %s", show(c))
		}
		return nil
	case c.Kind == readCall && c.Reply.Outcome == conflict:
		e.explains = func(s state) bool { return s.guard(c.Guards).same(c.Reply) }
	case c.Kind == readCall && c.Reply.Outcome == applied && !c.Versioned:
		e.explains = func(s state) bool { return s.shows(c.Looks) }
	case c.Kind == readCall && c.Reply.Outcome == applied:
		e.position = line.positionOf(c.Reply.Version)
		if s := line.states[e.position]; !s.shows(c.Looks) || s.guard(c.Guards).Outcome != applied {
			k.fail(promiseSnapshot, "%s\n  but the state at that version is %s", show(c), show(s))
		}
	case c.Kind == fedCall:
		if s := line.states[line.positionOf(c.Reply.Version)]; !s.shows(c.Looks) {
			k.fail(promiseFeedState, "%s\n  but the state at that version is %s", show(c), show(s))
		}
		return nil
	default:
		return nil
	}
	return []*event{e}
}

func (line timeline) positionOf(version uint64) int {
	return sort.Search(len(line.commits), func(i int) bool { return line.commits[i].reply.Version > version })
}

// disturbs reports whether a commit that changed the scan's range can have happened during it.
func (line timeline) disturbs(scan *call) bool {
	for i, f := range line.commits {
		l := &scan.Looks[0]
		if f.start < scan.End && f.end > scan.Start && !slices.Equal(line.states[i].answer(l), line.states[i+1].answer(l)) {
			return true
		}
	}
	return false
}

// place gives each event the earliest position that it can have. That leaves the most
// room for later events, so if this fails then every choice does.
func (k *checker) place(line timeline, events []*event) {
	byEnd := slices.Clone(events)
	slices.SortFunc(byEnd, func(a, b *event) int { return cmp.Compare(a.end, b.end) })
	slices.SortFunc(events, func(a, b *event) int { return cmp.Compare(a.start, b.start) })
	newest := &event{} // the ended event with the highest position
	for _, e := range events {
		for ; len(byEnd) > 0 && byEnd[0].end < e.start; byEnd = byEnd[1:] {
			if byEnd[0].position > newest.position {
				newest = byEnd[0]
			}
		}
		switch {
		case e.explains != nil:
			if !line.search(e, newest.position) {
				k.fail(e.promise, "no state during the call explains %s\n  the state at its start is %s",
					show(e.about), show(line.states[newest.position]))
			}
		case e.position < newest.position, e.commits && e.position == newest.position:
			k.fail(promiseRealTime, "%v\n  began after %v", e, newest)
		}
	}
}

func (e *event) String() string { return fmt.Sprintf("%v at position %d", e.about, e.position) }

// search moves e to the first position from floor that explains it, among those it can have seen.
func (line timeline) search(e *event, floor int) bool {
	for p := floor; ; p++ {
		if e.explains(line.states[p]) {
			e.position = p
			return true
		}
		if p == len(line.commits) || line.commits[p].start > e.end {
			return false
		}
	}
}
