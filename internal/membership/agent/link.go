package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/membership/feed"
)

const (
	// A member that comes back may be elected at once, and nodes must find it
	// before it gives up on them.
	minRedial = 20 * time.Millisecond
	maxRedial = 400 * time.Millisecond
	// refusalPause comes before the next hello after a refusal.
	refusalPause = 200 * time.Millisecond
	// complainEvery is how often a lasting failure is logged.
	complainEvery = 30 * time.Second
)

// link keeps a stream to one member.
type link struct {
	agent   *Agent
	address string
	stop    context.CancelFunc
	wake    wake.Flag
	// complained is when a failure was last logged. Only the reader uses it.
	complained time.Time
	// irreplaceable and unheard are as in the member's last ping.
	irreplaceable, unheard atomic.Bool

	// The agent's mutex guards the rest.
	connected bool
	// incompatible says why, if the latest stream failed for the member's protocol or level.
	incompatible string
	// binding is the one in the member's last notice. Only the reader changes it.
	binding cluster.Binding
	// foreign says that it is another cluster's, and stranger that that cluster has data.
	foreign, stranger bool
	// clock is the member's in its last ping. By its echoes it lies within bounds.
	clock *feed.Reading
	bounds
	// asksTime says that the next message is to ask for an echo.
	asksTime bool
	// removals is the last Up.Removals that was sent.
	removals cluster.MapVersion
	// leading is the term that the member claims, and session the one that it was greeted in.
	leading    uint64
	session    uint64
	quietUntil time.Time
}

// run ends with linked. Links that it leads to live as long as running.
func (l *link) run(running, linked context.Context) {
	a := l.agent
	for delay := minRedial; ; delay = min(2*delay, maxRedial) {
		began := time.Now()
		err := l.stream(running, linked)
		a.mu.Lock()
		l.connected, l.leading, l.session, l.incompatible = false, 0, 0, ""
		if errors.Is(err, transport.ErrOtherProtocol) {
			l.incompatible = errors.Unwrap(err).Error()
		} else if errors.Is(err, errOlderMember) {
			l.incompatible = err.Error()
		}
		a.chooseLeaderLocked()
		a.mu.Unlock()
		if time.Since(began) > feed.SilenceLimit {
			delay = minRedial
		}
		if !sleep.For(linked, delay/2+rand.N(delay/2)) {
			return
		}
		if delay == maxRedial {
			l.complain("cannot reach a member of the membership service", err.Error())
		}
	}
}

func (l *link) complain(message, reason string) {
	if time.Since(l.complained) > complainEvery {
		l.complained = time.Now()
		l.agent.options.Logger.Warn(message, "member", l.address, "reason", reason)
	}
}

// stream returns why it ended.
func (l *link) stream(running, linked context.Context) error {
	dialing, cancel := context.WithTimeout(linked, feed.DialTimeout)
	conn, err := l.agent.options.Network.Dial(dialing, l.address, feed.Path, nil)
	cancel()
	if err != nil {
		return err
	}
	l.agent.mu.Lock()
	l.connected, l.incompatible, l.asksTime = true, "", true
	l.agent.mu.Unlock()
	open, hangUp := context.WithCancel(linked)
	context.AfterFunc(open, func() { _ = conn.Close() })
	var writer sync.WaitGroup
	writer.Go(func() {
		defer hangUp()
		l.write(open, conn)
	})
	defer writer.Wait()
	defer hangUp()
	return l.read(running, conn)
}

func (l *link) read(running context.Context, conn net.Conn) error {
	frames := transport.NewFrameReader(watchful{conn})
	for known := false; ; {
		down, err := feed.Read[feed.Down](frames)
		if err == nil && known && down.Heartbeat > 0 {
			l.agent.paced(down.Heartbeat)
		}
		if err == nil && known && down.Silence > 0 {
			l.agent.silence.Store(int64(down.Silence))
		}
		switch {
		case err != nil:
		case down.Probe:
			if check := l.agent.options.Check; check != nil && len(down.Check) > 0 && known {
				check(down.Check)
			}
			l.wake.Raise()
		case down.Notice != nil:
			known, err = true, l.agent.noticed(running, l, down.Notice)
		case (down.Update != nil || down.Preview != nil) && !known:
			err = errors.New("a map came before the cluster's ID")
		case down.Update != nil:
			if err = l.admit(&down.Update.Delta); err == nil {
				err = l.agent.updated(down.Update)
			}
		case down.Preview != nil:
			if err = l.admit(down.Preview); err == nil {
				err = l.agent.previewed(down.Preview)
			}
		case down.Clock != 0 && known:
			l.agent.echoed(l, down.Echo)
			l.agent.clocked(l, time.UnixMilli(down.Clock))
			l.irreplaceable.Store(down.Irreplaceable)
			l.unheard.Store(down.Unheard)
		case down.Refusal != "":
			l.refused(down)
		}
		if err != nil {
			return err
		}
	}
}

func (l *link) refused(down *feed.Down) {
	if down.Removed {
		l.agent.noteRemoved()
	}
	l.complain("the membership service turned this node away, which will try again", down.Refusal)
	l.agent.mu.Lock()
	defer l.agent.mu.Unlock()
	if !down.NotLeader && l == l.agent.leader {
		l.agent.refusal = down.Refusal
	}
	l.agent.closeLocked(down.Close, l.binding.Generation)
	l.session, l.quietUntil = 0, time.Now().Add(refusalPause)
	l.wake.Raise()
}

func (l *link) write(ctx context.Context, conn net.Conn) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		case <-timer.C:
		}
		up, again := l.agent.nextMessage(l)
		if again > 0 {
			timer.Reset(again)
		}
		if up == nil {
			continue
		}
		up.Health = l.agent.health()
		l.agent.askTime(l, up)
		if _, err := conn.Write(feed.Encode(up)); err != nil {
			return
		}
	}
}

// watchful fails a read when nothing arrives for feed.SilenceLimit.
type watchful struct{ net.Conn }

func (w watchful) Read(p []byte) (int, error) {
	if err := w.SetReadDeadline(time.Now().Add(feed.SilenceLimit)); err != nil {
		return 0, err
	}
	return w.Conn.Read(p)
}
