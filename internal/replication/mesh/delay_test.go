package mesh

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestOnlyAQueueOnMostLinksIsADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := New(t.Context(), Options{})
		links := [3]link{}
		m.links.Store(&map[cluster.Peer]*link{{Node: "a"}: &links[0], {Node: "b"}: &links[1], {Node: "c"}: &links[2]})
		for _, step := range []struct {
			name  string
			trips [3]time.Duration
			want  time.Duration
		}{
			{"long ways", [3]time.Duration{1, 80, 80}, 0},
			{"one late peer", [3]time.Duration{500, 80, 80}, 0},
			{"a queue", [3]time.Duration{11, 90, 80}, 10},
			{"a stall", [3]time.Duration{900, 900, 900}, longestDelay / time.Millisecond},
			{"its end", [3]time.Duration{1, 80, 80}, 0},
		} {
			for i := range links {
				links[i].quality.trip = step.trips[i] * time.Millisecond
			}
			for range 10 * delayMemory {
				m.followDelay()
			}
			if got := m.Delay().Round(time.Millisecond); got != step.want*time.Millisecond {
				t.Errorf("%s: the delay is %v", step.name, got)
			}
		}
	})
}
