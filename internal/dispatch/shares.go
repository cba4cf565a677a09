package dispatch

import "example.com/catena/internal/base/fair"

// load is an amount of calls.
type load struct{ cost, calls int }

func (l load) plus(other load, times int) load {
	return load{l.cost + times*other.cost, l.calls + times*other.calls}
}

// shares says how much each partition has in flight. The calls of a few partitions may all wait
// in the node for a long one, and must not keep the others' calls back meanwhile.
type shares struct {
	of map[fair.Key]load
	// busyPartitions are those that have quietCalls or more, and busy is their sum.
	busyPartitions map[fair.Key]bool
	busy           load
}

func sharesOf(sent *attempts) *shares {
	s := &shares{of: map[fair.Key]load{}, busyPartitions: map[fair.Key]bool{}}
	for _, k := range sent.all() {
		s.count(k, 1)
	}
	return s
}

// count adds a call, or with a change of -1 takes it away.
func (s *shares) count(k *Call, change int) {
	key := itemOf(k).Key
	before := s.of[key]
	after := before.plus(load{k.cost(), 1}, change)
	wasBusy, isBusy := before.cost >= quietCalls, after.cost >= quietCalls
	if wasBusy {
		s.busy = s.busy.plus(before, -1)
	}
	if isBusy {
		s.busy, s.busyPartitions[key] = s.busy.plus(after, 1), true
	} else if wasBusy {
		delete(s.busyPartitions, key)
	}
	if after.calls == 0 {
		delete(s.of, key)
	} else {
		s.of[key] = after
	}
}

// allowance returns the cost in flight below which a partition may send although the flow is full.
// If it is not zero, fewer than fewPartitions have that much.
func (s *shares) allowance(f *flow) int {
	switch {
	case len(s.busyPartitions) < fewPartitions && f.fits(f.inFlight-s.busy.cost+1, f.calls-s.busy.calls+1):
		// The quiet partitions together have the room that they would have without the busy ones.
		return quietCalls
	case len(s.of) < fewPartitions:
		// After a refusal a single call can fill the flow, and only an answer to another widens it.
		return 1
	}
	return 0
}

// crowdsOut reports whether it is only the busy partitions' calls, sent or in the backlog, that leave no room for k. s may be nil.
func (s *shares) crowdsOut(k *Call, f *flow, backlog *fair.Queue[*Call]) bool {
	if s == nil || len(s.busyPartitions) == 0 || s.allowance(f) < quietCalls {
		return false
	}
	key, quiet := itemOf(k).Key, f.held-s.busy.cost
	for busy := range s.busyPartitions {
		quiet -= backlog.SizeOf(busy)
	}
	return s.of[key].cost+backlog.SizeOf(key) < quietCalls && quiet < f.room
}
