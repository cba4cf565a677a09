package replica

import (
	"time"
)

// PassTime has this node's heads give their entries later times than one that some shard has had, in milliseconds.
// That changes nothing while the clocks agree. After they were ahead, it lets an archive pass the records of that time.
func (s *Set) PassTime(millis int64) {
	for passed := s.passed.Load(); millis > passed && !s.passed.CompareAndSwap(passed, millis); {
		passed = s.passed.Load()
	}
}

// stamp is the least time of an entry that is made at one of the cluster's clocks.
func (s *Set) stamp(clock time.Time) time.Time {
	if passed := s.passed.Load(); passed > 0 && clock.UnixMilli() <= passed {
		return time.UnixMilli(passed + 1)
	}
	return clock
}
