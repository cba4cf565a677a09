package agent

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/membership/feed"
)

func TestClockIsDoubtedAsFarAsMostMembersDisagree(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		// members are how far their clocks are ahead of the node's. The rest of three are unheard.
		members []time.Duration
		want    time.Duration
	}{
		"nobody heard":                    {nil, math.MaxInt64},
		"only the node's own machine":     {[]time.Duration{0}, math.MaxInt64},
		"all agree":                       {[]time.Duration{0, 0, 0}, 0},
		"ahead, with a member beside it":  {[]time.Duration{0, -day, -day}, day},
		"the same, with one member away":  {[]time.Duration{0, -day}, day},
		"one member behind stops nothing": {[]time.Duration{0, -day, 0}, 0},
		"behind":                          {[]time.Duration{day, day, day}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, links := withMembers("a", "b", "c")
				for i, ahead := range c.members {
					a.clocked(links[i], time.UnixMilli(time.Now().Add(ahead).UnixMilli()))
					time.Sleep(time.Second)
				}
				time.Sleep(30 * day)
				if got := a.ClockDoubt(time.Now()); got != c.want {
					t.Errorf("a month after the last contact the doubt is %v, not %v", got, c.want)
				}
			})
		})
	}
}

// exchange has a member whose clock is ahead of the node's send a ping, and answer the question that
// follows, if any. The question and the answer take there and back.
func exchange(a *Agent, l *link, ahead, there, back time.Duration) {
	a.echoed(l, nil)
	up := new(feed.Up)
	if a.askTime(l, up); up.Asked == 0 {
		return
	}
	echo := &feed.Echo{Asked: up.Asked}
	time.Sleep(there)
	echo.Clock = time.Now().Add(ahead).UnixMicro()
	time.Sleep(feed.PingEvery / 3)
	echo.Left = time.Now().Add(ahead).UnixMicro()
	time.Sleep(back)
	a.clocked(l, time.UnixMilli(echo.Left/1000))
	a.echoed(l, echo)
}

func withMembers(addresses ...string) (a *Agent, links []*link) {
	a = New(Options{})
	for _, address := range addresses {
		a.links[address] = &link{address: address}
		links = append(links, a.links[address])
	}
	return a, links
}

func TestTheLagIsNeverLessThanTheTruthHoweverLongMessagesTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, links := withMembers("a")
		if a.ClockLag(time.Now()) >= 0 {
			t.Error("the lag is known before any echo")
		}
		const ms = time.Millisecond
		for i, step := range []struct{ ahead, there, back, most time.Duration }{
			{time.Minute, 500 * ms, 300 * ms, 501 * ms},
			{time.Minute, ms, ms, 2 * ms},
			{time.Minute, 900 * ms, 900 * ms, 2 * ms},
			{time.Hour, ms, ms, 2 * ms},
			{time.Second, ms, ms, 2 * ms},
		} {
			exchange(a, links[0], step.ahead, step.there, step.back)
			if excess := a.ClockLag(time.Now()) - step.ahead; excess < 0 || excess > step.most {
				t.Errorf("step %d: the lag is %v over the truth", i, excess)
			}
		}
	})
}

func TestTheClusterTimeIsExactIfClocksAgreeAndElseOffByTheQuickestTrip(t *testing.T) {
	const quick, slow = 100 * time.Microsecond, 300 * time.Millisecond
	for name, c := range map[string]struct {
		// These are how far the clocks are ahead of the truth.
		node    time.Duration
		members [3]time.Duration
		trips   []time.Duration
		most    time.Duration
	}{
		"all agree":                      {trips: []time.Duration{slow, slow}},
		"a member is behind":             {members: [3]time.Duration{-time.Hour}, trips: []time.Duration{slow}},
		"a member is ahead":              {members: [3]time.Duration{time.Hour}, trips: []time.Duration{slow}},
		"behind":                         {node: -time.Hour, trips: []time.Duration{slow, quick, slow}, most: 3 * quick},
		"a little ahead":                 {node: 5 * time.Millisecond, trips: []time.Duration{slow, quick, slow}, most: 3 * quick},
		"ahead, with a member beside it": {node: time.Hour, members: [3]time.Duration{time.Hour}, trips: []time.Duration{quick}, most: 2 * quick},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, links := withMembers("a", "b", "c")
				for _, trip := range c.trips {
					for i, l := range links {
						exchange(a, l, c.members[i]-c.node, trip, trip)
					}
				}
				if off := a.ClusterTime(time.Now()).Sub(time.Now().Add(-c.node)); off.Abs() > c.most {
					t.Errorf("the time is off by %v", off)
				}
			})
		})
	}
}

func TestANodeThatReachesOneMemberWaitsOnlySecondsForTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, links := withMembers("a", "b", "c")
		if exchange(a, links[0], -time.Hour, 0, 0); !a.ClusterTime(time.Now()).IsZero() {
			t.Error("it did not wait for the others")
		}
		time.Sleep(feed.SilenceLimit)
		exchange(a, links[0], -time.Hour, 0, 0)
		if off := a.ClusterTime(time.Now()).Sub(time.Now().Add(-time.Hour)); off.Abs() > time.Millisecond || a.ClockLag(time.Now()) >= 0 {
			t.Errorf("the time is off by %v, and the lag is %v", off, a.ClockLag(time.Now()))
		}
	})
}

func TestAPingThatWaitedOutAPauseSetsNoClockBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, links := withMembers("a", "b", "c")
		for _, l := range links {
			exchange(a, l, 0, 0, 0)
		}
		sent := time.UnixMilli(time.Now().UnixMilli())
		time.Sleep(10 * time.Second)
		for _, l := range links {
			a.clocked(l, sent)
		}
		if doubt := a.ClockDoubt(time.Now()); doubt > time.Millisecond {
			t.Errorf("keys expire %v late", doubt)
		}
		for _, l := range slices.Repeat(links, 2) {
			exchange(a, l, -time.Hour, 0, 0)
		}
		if doubt := a.ClockDoubt(time.Now()); doubt < time.Hour {
			t.Errorf("after the members' clocks were set back by an hour, the doubt is %v", doubt)
		}
	})
}

func TestOneWrongMemberCannotPutANodeInTheLead(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		members int
		// heard are how far their clocks are ahead of the node's.
		heard []time.Duration
		want  time.Duration
	}{
		"the only member is behind":      {1, []time.Duration{-day}, 0},
		"one is behind, and one is away": {3, []time.Duration{-day, 0}, 0},
		"two are behind":                 {3, []time.Duration{-day, -day}, day},
		"two are, and one is beside it":  {3, []time.Duration{-day, 0, -day}, day},
		"two of five are behind":         {5, []time.Duration{-day, -day}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, links := withMembers([]string{"a", "b", "c", "d", "e"}[:c.members]...)
				for i, ahead := range c.heard {
					exchange(a, links[i], ahead, time.Millisecond, time.Millisecond)
				}
				if got := a.ClockLead(time.Now()); got > c.want || got < c.want-time.Second {
					t.Errorf("the lead is %v, not %v", got, c.want)
				}
			})
		})
	}
}
