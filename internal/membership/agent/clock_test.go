package agent

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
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
				a, links := New(Options{}), []*link{{address: "a"}, {address: "b"}, {address: "c"}}
				for _, l := range links {
					a.links[l.address] = l
				}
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
