package membership

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/feed"
	"example.com/catena/internal/membership/state"
)

func TestANodeThatKnowsTheChangeInFlightHaltsNothingAndOneThatKnowsMoreDoes(t *testing.T) {
	for ahead, want := range map[cluster.MapVersion]error{1: nil, 2: state.ErrBehind} {
		synctest.Test(t, func(t *testing.T) {
			o := &Options{Shards: 1, Replicas: 1, MinCopies: 1}
			s := newService(o, slog.New(slog.DiscardHandler))
			s.now = func() time.Duration { return 0 }
			s.state = state.NewState("c", o.settings())
			s.leadLocked(1)
			s.inFlight = true

			c, self := newStream(nil), cluster.Peer{Node: "n", Run: 1}
			go func() {
				s.arrive(c, &feed.Up{Hello: &feed.Hello{Term: 1, Registration: cluster.Registration{Peer: self, Knows: release.Highest, Binding: s.state.Binding(), Since: s.state.Version() + ahead}}})
				s.arrive(c, &feed.Up{Audience: true})
			}()
			take := func() {
				synctest.Wait()
				s.takeArrivalsLocked()
			}
			take()
			take()
			check(t, s.state.Apply(&state.Change{Format: state.Format, Base: s.state.Version()}))
			s.endChange(nil)
			take()
			if err := s.planner.Rebuilder.Halted(); !errors.Is(err, want) {
				t.Errorf("a node that is %d ahead gives %v", ahead, err)
			}
			if want == nil && (!c.inSession() || !c.audience) {
				t.Errorf("the node is in session: %v; what followed its hello has arrived: %v", c.inSession(), c.audience)
			}
		})
	}
}
