package dispatch

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/sleep"
)

// lateNode answers each call after a time that the test changes, unless it is large.
type lateNode struct {
	*byHand
	after, frames, slack atomic.Int64
	timeout              time.Duration
}

func (n *lateNode) serve(conn net.Conn) {
	go func() {
		for sleep.For(n.life, silenceLimit/2) {
			_, _ = conn.Write(frameOf(wire.NodesTag, []byte{1}))
		}
	}()
	for frames := transport.NewFrameReader(conn); ; {
		shard, body, err := frames.Next()
		if err != nil {
			return
		}
		d := wire.NewDecoder(body)
		if shard == wire.SlackShard {
			n.slack.Store(int64(d.Uvarint()))
		}
		if shard != 0 {
			continue
		}
		for n.frames.Add(1); d.More(); {
			if tag, _, request := wire.DecodeCall(&d); len(request) < wire.Large {
				time.AfterFunc(time.Duration(n.after.Load()), func() { _, _ = conn.Write(frameOf(tag, applied)) })
			}
		}
	}
}

const trickled = 100

// trickle makes a call every 20 ms, and returns their frames and the longest wait.
func (n *lateNode) trickle(after time.Duration) (frames int64, longest time.Duration) {
	n.after.Store(int64(after))
	n.frames.Store(0)
	var calls sync.WaitGroup
	var mu sync.Mutex
	for range trickled {
		calls.Go(func() {
			took, err := n.call(deadlineOnly{context.Background(), time.Now().Add(n.timeout)}, "r", false)
			if err != nil {
				n.t.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, took)
		})
		time.Sleep(20 * time.Millisecond)
	}
	calls.Wait()
	return n.frames.Load(), longest
}

func TestOnlyABusyClientWhoseCallsHaveBecomeLateGathersThem(t *testing.T) {
	const quick, late = 2 * time.Millisecond, 100 * time.Millisecond
	for name, c := range map[string]struct {
		others           int
		atFirst, timeout time.Duration
		gathers          bool
	}{
		"a queue":         {manyCalls, quick, time.Second, true},
		"short deadlines": {manyCalls, quick, 3 * late / 2, false},
		"a long way":      {manyCalls, late, time.Second, false},
		"few callers":     {1, quick, time.Second, false},
	} {
		withConnsByHand(t, func(h *byHand) {
			n := &lateNode{byHand: h, timeout: c.timeout}
			for range 2 {
				go func() { n.serve(<-h.conns) }()
			}
			// The other calls are large, and so have a link of their own.
			ctx, cancel := context.WithTimeout(context.Background(), time.Hour)
			defer cancel()
			for range c.others {
				go func() { _, _ = h.call(ctx, string(make([]byte, wire.Large)), true) }()
			}
			n.trickle(c.atFirst)
			n.trickle(late)
			frames, longest := n.trickle(late)
			if gathers := frames < trickled/2; gathers != c.gathers || gathers && n.slack.Load() == 0 || longest > 2*late || !gathers && longest > late+longestPause {
				t.Errorf("%s: %d frames, a slack of %d ms, and waits of up to %v", name, frames, n.slack.Load(), longest)
			}
			n.trickle(quick)
			if _, longest = n.trickle(quick); longest > quick+longestPause || n.slack.Load() != 0 {
				t.Errorf("%s: after the queue, a slack of %d ms and waits of up to %v", name, n.slack.Load(), longest)
			}
		})
	}
}

// countedContext counts the looks at it.
type countedContext struct {
	context.Context
	looks int
}

func (c *countedContext) Err() error {
	c.looks++
	return nil
}

func TestATickLeavesALaneAloneUntilItsCallsAreLaterThanItsSlackExplains(t *testing.T) {
	l, ctx := newHeldLane(t), &countedContext{Context: t.Context()}
	l.owner.Close()
	l.dueAt = never
	l.link.writer.slack.Store(int64(wire.MostSlack))
	l.add(&Call{Request: []byte("r"), ctx: ctx, deadline: time.Hour}, time.Second)
	due := time.Second + doubtAfter + slacksPerCall*wire.MostSlack
	if r := l.tick(due-1, true); r.worried || r.due != due || r.calls != 1 || ctx.looks > 0 {
		t.Errorf("an early tick took %d looks, and reported %+v", ctx.looks, r)
	}
	if r := l.tick(due, true); !r.worried || ctx.looks == 0 {
		t.Errorf("the tick that was due took %d looks, and reported %+v", ctx.looks, r)
	}
}
