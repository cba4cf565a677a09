package store

import (
	"math"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

func TestAHeadWithoutClocksReplaysNoNameThatMayHaveEnded(t *testing.T) {
	for _, outage := range []time.Duration{10 * time.Second, time.Hour} {
		r := expiringReplica(t)
		first := namedAt(r, 4*time.Second)
		r.outcome(first)
		r.clock.Doubt = math.MaxInt64
		r.wait(outage)
		second, undated := namedAt(r, 4*time.Second), namedAt(r, 4*time.Second)
		undated.Began, undated.Keep = 0, 0
		r.answersWith(wire.Retryable, "a call from after the end", second)
		r.answersWith(wire.Retryable, "a call with no beginning", undated)
		var o wire.Outcome
		if o.Decode(new(wire.NewDecoder(r.beside(first)))); o.Status != wire.Applied || !o.Replay {
			t.Errorf("a repeat of the first call gets %+v", o)
		}

		r.clock.Doubt = 0
		if o.Decode(new(wire.NewDecoder(r.beside(second)))); o.Status != wire.Applied || o.Replay {
			t.Errorf("once the head can tell the time, the new call gets %+v", o)
		}
	}
}
