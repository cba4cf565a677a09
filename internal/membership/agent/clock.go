package agent

import (
	"math"
	"slices"
	"time"

	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/membership/feed"
)

// ClockDoubt returns how far now, which is from time.Now, is ahead of the clocks
// of most members of the service. Until they have been heard, that is without
// limit. Afterwards it needs no contact with them. It never blocks.
func (a *Agent) ClockDoubt(now time.Time) time.Duration {
	r := a.clock.Load()
	if r == nil {
		return math.MaxInt64
	}
	return max(fault.Wall(now).Sub(r.At(now)), 0)
}

// ClockLag returns how far, at most, now is behind those clocks. It is negative until most members have sent an echo.
func (a *Agent) ClockLag(now time.Time) time.Duration {
	if b := a.bounds.Load(); b != nil && b.floor != nil {
		return max(b.ceiling.At(now).Sub(fault.Wall(now)), 0)
	}
	return -1
}

// ClockLead returns how far, at least, now is ahead of the clocks of most members, and of at least two. So no one wrong clock makes it too large.
func (a *Agent) ClockLead(now time.Time) time.Duration {
	if r := a.unpassed.Load(); r != nil {
		return max(fault.Wall(now).Sub(r.At(now)), 0)
	}
	return 0
}

// bounds enclose the latest time that most members have reached.
// A node that reaches neither so many nor a leader that does has no floor, and one member's ceiling.
type bounds struct{ floor, ceiling *feed.Reading }

// ClusterTime returns the node's clock at now, moved no further than into the bounds. So clocks that
// agree give one time however slow the messages are, and a wrong one is off by the quickest trip to or
// from a member. It is zero until the first echoes have come.
func (a *Agent) ClusterTime(now time.Time) time.Time {
	switch b, wall := a.bounds.Load(), fault.Wall(now); {
	case b == nil:
		return time.Time{}
	case wall.After(b.ceiling.At(now)):
		return b.ceiling.At(now)
	case b.floor != nil && wall.Before(b.floor.At(now)):
		return b.floor.At(now)
	default:
		return wall
	}
}

// Two machines' monotonic clocks are taken to differ by at most one part in steadiness.
const steadiness = 20_000

// origin is that of the monotonic times that a node sends.
var origin = time.Now()

// echoed follows each ping, which may have no echo.
func (a *Agent) echoed(l *link, echo *feed.Echo) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if l.asksTime = true; echo == nil {
		return
	}
	now := time.Now()
	l.narrow(echo, now)
	if a.firstEcho.IsZero() {
		a.firstEcho = now
	}
	ceilings := a.readingsLocked(func(l *link) *feed.Reading { return l.ceiling })
	a.unpassed.Store(feed.Unpassed(ceilings, len(a.links), now))
	if ceiling := feed.Agreed(ceilings, len(a.links), now); ceiling != nil {
		a.bounds.Store(&bounds{a.agreedLocked(now, func(l *link) *feed.Reading { return l.floor }), ceiling})
	} else if echo.Most != nil {
		a.relayed.narrow(echo.Most, now)
		a.bounds.Store(new(a.relayed))
		a.clock.Store(a.relayed.floor)
	} else if b := a.bounds.Load(); now.Sub(a.firstEcho) > feed.SilenceLimit && (b == nil || b.floor == nil) {
		a.bounds.Store(&bounds{ceiling: l.ceiling})
	}
}

// narrow keeps the closest bounds that echoes have given, unless the latest shows that a clock has jumped.
func (b *bounds) narrow(echo *feed.Echo, now time.Time) {
	floor := time.UnixMicro(echo.Left)
	ceiling := time.UnixMicro(echo.Clock + 1).Add(now.Sub(origin) - echo.Asked)
	if b.floor != nil {
		drift := now.Sub(b.floor.Taken) / steadiness
		if low, high := b.floor.At(now).Add(-drift), b.ceiling.At(now).Add(drift); !low.After(ceiling) && !high.Before(floor) {
			floor = slices.MaxFunc([]time.Time{floor, low}, time.Time.Compare)
			ceiling = slices.MinFunc([]time.Time{ceiling, high}, time.Time.Compare)
		}
	}
	b.floor, b.ceiling = &feed.Reading{Theirs: floor, Taken: now}, &feed.Reading{Theirs: ceiling, Taken: now}
}

// askTime adds the question to a link's next message, if it is due.
func (a *Agent) askTime(l *link, up *feed.Up) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if l.asksTime {
		up.Asked, l.asksTime = time.Since(origin), false
	}
}

func (a *Agent) agreedLocked(now time.Time, of func(*link) *feed.Reading) *feed.Reading {
	return feed.Agreed(a.readingsLocked(of), len(a.links), now)
}

func (a *Agent) readingsLocked(of func(*link) *feed.Reading) (readings []*feed.Reading) {
	for _, l := range a.links {
		if r := of(l); r != nil {
			readings = append(readings, r)
		}
	}
	return readings
}

func (a *Agent) clocked(l *link, theirs time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	// A ping may have waited for any time, and be the last. Only an echo can show that a clock has gone back.
	if l.floor != nil && l.floor.At(now).After(theirs) {
		theirs = l.floor.At(now)
	}
	l.clock = &feed.Reading{Theirs: theirs, Taken: now}
	if r := a.agreedLocked(now, func(l *link) *feed.Reading { return l.clock }); r != nil {
		a.clock.Store(r)
	}
}
