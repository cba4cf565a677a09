package mesh

import (
	"net"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestARoundTripLeavesOutClocksAndWaitsForATurn(t *testing.T) {
	const ms, ahead = time.Millisecond, time.Hour
	conn, _ := net.Pipe()
	a, b := &quality{conn: conn}, &quality{conn: conn}
	there, _ := a.next(1000*ms, true)
	b.hear(ahead+1003*ms, there)
	if _, _, ok := b.read(ahead + 1003*ms); ok {
		t.Error("half a round trip is a measurement")
	}
	back, _ := b.next(ahead+1100*ms, true)
	a.hear(1104*ms, back)
	if trip, _, ok := a.read(1200 * ms); !ok || trip != 7*ms {
		t.Errorf("3 ms there and 4 back make %v", trip)
	}
	if _, _, ok := a.read(1104*ms + echoLasts); ok {
		t.Error("a silent link keeps its measurement")
	}
}

func TestOnlyMostLinksMakeANodeLookSlow(t *testing.T) {
	for _, c := range []struct {
		trips []time.Duration
		want  time.Duration
	}{
		{[]time.Duration{90}, 0}, {[]time.Duration{90, 1}, 1}, {[]time.Duration{90, 80, 1, 2}, 2}, {[]time.Duration{90, 80, 1}, 80},
	} {
		m, links := New(t.Context(), Options{}), map[cluster.Peer]*link{}
		for i, trip := range c.trips {
			links[cluster.Peer{Run: cluster.RunID(i)}] = &link{quality: quality{trip: trip, heardAt: time.Hour, last: echo{Loss: float32(trip)}}}
		}
		m.links.Store(&links)
		if trip, loss, ok := m.Quality(); trip != c.want || loss != float64(c.want) || ok != (c.want > 0) {
			t.Errorf("links of %v give %v and %v", c.trips, trip, loss)
		}
	}
}

func TestANodeOnTrialGoesOnMeasuringFormerNeighbours(t *testing.T) {
	a, b := pair(t)
	awaitEcho := func() {
		q, since := &a.link(b.Self).quality, a.clock()
		for fresh := false; !fresh; time.Sleep(time.Millisecond) {
			a.Tick()
			b.Tick()
			q.mu.Lock()
			fresh = q.heardAt > since && q.trip > 0
			q.mu.Unlock()
		}
	}
	say(a, b, "hello")
	say(b, a, "hello")
	awaitEcho()
	a.SetOnTrial(true)
	a.SetNeighbours(nil)
	b.SetNeighbours(nil)
	for range 10 {
		awaitEcho()
	}
}

func TestTheLeaderSetsTheLimitOnSilence(t *testing.T) {
	for silence, want := range map[time.Duration]int{time.Nanosecond: leastSilentTicks, time.Second: int(time.Second / TickEvery)} {
		a, _ := pair(t)
		a.SetSilence(silence)
		ticks := 0
		for ; len(a.Cut()) == 0; ticks++ {
			a.Tick()
		}
		if ticks-NewcomerTicks != want {
			t.Errorf("a silence of %v took %d ticks", silence, ticks-NewcomerTicks)
		}
	}
}

func TestWhatWasResentDuringACutIsNoLoss(t *testing.T) {
	conn, _ := net.Pipe()
	for silence, want := range map[time.Duration]float32{echoLasts / 2: 0.1, echoLasts: 0} {
		q := &quality{conn: conn, heardAt: time.Second, sent: lossMemory, lost: lossMemory / 10}
		q.hear(time.Second+silence, echo{})
		if e, _ := q.next(time.Second+silence, true); e.Loss != want {
			t.Errorf("after %v without an echo the loss is %v", silence, e.Loss)
		}
	}
}
