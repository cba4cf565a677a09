package membership

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

func TestGracePeriodsRunOnWhileAQuorumIsSlowToAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &Options{Shards: 1, Replicas: 1, MinCopies: 1}
		s, start := newService(o, slog.New(slog.DiscardHandler)), time.Now()
		s.now = func() time.Duration { return time.Since(start) / 2 }
		s.state = state.NewState("c", o.settings())
		time.Sleep(time.Hour)
		s.leadLocked(1)
		time.Sleep(time.Minute)
		var clock time.Duration
		s.decide(command{decide: func(p *plan.Planner) (*state.Change, error) {
			clock = p.Begin().Clock
			return nil, nil
		}})
		if clock != time.Minute {
			t.Errorf("a minute into the leadership, the service's clock shows %v", clock)
		}
	})
}
