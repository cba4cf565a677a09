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
	// busy sums the partitions that have quietCalls or more, of which there are busyPartitions.
	busy           load
	busyPartitions int
}

func sharesOf(sent *attempts) *shares {
	s := &shares{of: map[fair.Key]load{}}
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
	s.countIfBusy(before, -1)
	s.countIfBusy(after, 1)
	if after.calls == 0 {
		delete(s.of, key)
	} else {
		s.of[key] = after
	}
}

func (s *shares) countIfBusy(partition load, change int) {
	if partition.cost >= quietCalls {
		s.busy, s.busyPartitions = s.busy.plus(partition, change), s.busyPartitions+change
	}
}

// allowance returns the cost in flight below which a partition may send although the flow is full.
// If it is not zero, fewer than fewPartitions have that much.
func (s *shares) allowance(f *flow) int {
	switch {
	case s.busyPartitions < fewPartitions && f.fits(f.inFlight-s.busy.cost+1, f.calls-s.busy.calls+1):
		// The quiet partitions together have the room that they would have without the busy ones.
		return quietCalls
	case len(s.of) < fewPartitions:
		// After a refusal a single call can fill the flow, and only an answer to another widens it.
		return 1
	}
	return 0
}
