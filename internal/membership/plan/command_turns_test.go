package plan

import (
	"errors"
	"testing"
	"time"

	"example.com/catena/internal/membership/state"
)

func TestAWordDoesNothingInALaterOutage(t *testing.T) {
	for name, word := range map[string]func(p *Planner, absent *machine) (*state.Change, error){
		"accept-loss": func(p *Planner, _ *machine) (*state.Change, error) { return p.Commands.AcceptLoss(0) },
		"recover": func(p *Planner, m *machine) (*state.Change, error) {
			return p.Commands.RecoverWithout([]string{string(m.Node)})
		},
		"destroyed": func(p *Planner, m *machine) (*state.Change, error) { return p.Commands.DeclareDestroyed(m.Node) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 3, 1, Options{})
			absent := w.machines[0]
			powerCut := func() {
				w.kill(w.machines...)
				for _, m := range w.machines[1:] {
					w.start(m)
				}
				w.run(5 * time.Second)
			}
			powerCut()
			seen := w.state.Version()
			arrive := func() (*state.Change, error) {
				return w.planner.Commands.Following(seen, func() (*state.Change, error) { return word(w.planner, absent) })
			}
			w.start(absent)
			w.awaitWhole(10 * time.Second)
			powerCut()
			for range 2 {
				_, err := arrive()
				w.want(errors.Is(err, ErrOvertaken), "the late word ends with %v", err)
				w.run(5 * time.Second)
				w.want(!w.planner.Status.Explain(0).Available, "the shard has gone on")
				w.elect()
				w.run(5 * time.Second)
			}
			seen = w.state.Version()
			w.commit(arrive())
			w.awaitWrites(10 * time.Second)
		})
	}
}

func TestAWordForAShardThatWasWellDoesNothingOnceItsNodesAreDown(t *testing.T) {
	w := newWorld(t, 6, 6, 1, Options{})
	seen := w.state.Version()
	w.kill(w.chain(0)...)
	w.run(5 * time.Second)
	_, err := w.planner.Commands.Following(seen, func() (*state.Change, error) { return w.planner.Commands.AcceptLoss(0) })
	w.want(errors.Is(err, ErrOvertaken), "the late word ends with %v", err)
}

func TestADrainCanBeRepeatedUntilItIsTakenBack(t *testing.T) {
	w := newWorld(t, 4, 4, 1, Options{})
	name, seen := w.machines[0].Node, w.state.Version()
	drain := func() (*state.Change, error) {
		return w.planner.Commands.Following(seen, func() (*state.Change, error) { return w.planner.Commands.Drain(name) })
	}
	w.commit(drain())
	w.run(5 * time.Second)
	w.commit(drain())
	w.commit(w.planner.Commands.Undrain(name))
	_, err := drain()
	w.want(errors.Is(err, ErrOvertaken), "the late drain ends with %v", err)
}

func TestAnUndrainThatChangesNothingStillStopsALateDrain(t *testing.T) {
	w := newWorld(t, 4, 4, 1, Options{})
	name, seen := w.machines[0].Node, w.state.Version()
	w.commit(w.planner.Commands.Undrain(name))
	_, err := w.planner.Commands.Following(seen, func() (*state.Change, error) { return w.planner.Commands.Drain(name) })
	w.want(errors.Is(err, ErrOvertaken), "the late drain ends with %v", err)
}
