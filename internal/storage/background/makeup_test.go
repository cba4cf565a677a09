package background

import (
	"testing"
	"time"
)

func TestAClassThatWaitsForAnotherNodeStillGetsItsNeed(t *testing.T) {
	s := newScheduler()
	c := s.NewClass(func() Need { return Need{PerSecond: 100 * mib, MakeUp: 10 * time.Millisecond} })
	j, start, got := c.NewJob(t.Context()), s.began, 0.0
	for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += time.Millisecond {
		s.looks.add(true)
		waiting := elapsed%(20*time.Millisecond) < 10*time.Millisecond
		for now := start.Add(elapsed); !waiting && !c.due.After(now); {
			j.unpaid = step
			if j.pay(now); elapsed >= 4*time.Second {
				got += float64(step) / mib
			}
		}
	}
	wantAbout(t, "with waits for half of the time", got, 100+leastAllowance/mib)
}
