package sim

import (
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/storage/store"
)

// nextFreeze makes some of an operator's freezes final, as a promotion does.
func (s *modelState) nextFreeze() store.SwitchKind {
	if s.level >= release.Level3 && s.switches%3 != 1 {
		return store.Cede
	}
	return store.Freeze
}

// takeBack tries a plain thaw half of the time, which must change nothing but the count.
func (w *world) takeBack(s *shard) {
	kind := store.TakeBack
	if w.faulty && s.newest().switches%2 == 0 {
		kind = store.Thaw
	}
	w.sendSwitch(s, s.heads[len(s.heads)-1], kind)
}

func (d *database) followSwitch(in *modelState, step *store.Switch) {
	if step.After != in.switches {
		return
	}
	in.switches++
	d.counts[Switches]++
	switch {
	case step.Kind == store.TakeBack:
		in.ceded = false
	case step.Kind == store.Cede:
		in.frozen, in.ceded = true, true
		d.counts[Cessions]++
	case !in.ceded:
		in.frozen = step.Kind == store.Freeze
	}
}
