package dispatch

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// bubble is a dispatcher and its one node, in memory and in virtual time.
type bubble struct {
	*Dispatcher
	t *testing.T
	// The node answers each call after answerAfter, unless its request is "ignore", and gives the map after mapAfter.
	answerAfter, mapAfter time.Duration
	polls, writes         atomic.Int64
	// changes counts the versions of the map after the first.
	changes atomic.Uint64
	// longMap has each question on a link answered with nothing, as if the map were too long for it.
	longMap bool
}

var bubbleMap = cluster.Delta{
	Cluster: "c", Version: 1, Settings: cluster.Settings{Shards: 1, Replicas: 1},
	Nodes:  []cluster.Node{{Name: "n", Address: "n:1", State: cluster.NodeUp}},
	Shards: []*cluster.Config{{Members: []cluster.Member{{Peer: cluster.Peer{Node: "n", Run: 1}, Role: cluster.Full}}}},
}

func inBubble(t *testing.T, answerAfter, mapAfter time.Duration, test func(*bubble)) {
	synctest.Test(t, func(t *testing.T) {
		b := &bubble{t: t, answerAfter: answerAfter, mapAfter: mapAfter}
		b.Dispatcher = New(Options{Cluster: "c", Timeout: 10 * time.Second, Network: b})
		defer time.Sleep(time.Minute)
		defer b.Close()
		if err := b.learn(&bubbleMap); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		test(b)
	})
}

func (b *bubble) URL(address, path string) string { return "http://" + address + path }
func (b *bubble) HTTPClient() *http.Client        { return &http.Client{Transport: b} }

func (b *bubble) poll() ([]byte, error) {
	b.polls.Add(1)
	time.Sleep(b.mapAfter)
	newest := bubbleMap
	newest.Version += cluster.MapVersion(b.changes.Load())
	return json.Marshal(newest)
}

func (b *bubble) RoundTrip(*http.Request) (*http.Response, error) {
	body, err := b.poll()
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(body)))}, err
}

func (b *bubble) Dial(context.Context, string, string, http.Header) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		for frames := transport.NewFrameReader(bufio.NewReader(far)); ; {
			shard, body, err := frames.Next()
			if err != nil {
				return
			}
			if shard == wire.MapShard {
				go func() {
					var changes []byte
					if !b.longMap {
						changes, _ = b.poll()
					}
					_, _ = far.Write(frameOf(wire.MapTag, changes))
				}()
				continue
			}
			b.writes.Add(1)
			out := transport.BeginFrame(nil, 0)
			for d := wire.NewDecoder(body); d.More(); {
				if tag, _, request := wire.DecodeCall(&d); string(request) != "ignore" {
					out = wire.AppendAnswer(out, tag, (&wire.Outcome{Status: wire.Applied}).Append(nil))
				}
			}
			transport.EndFrame(out)
			time.AfterFunc(b.answerAfter, func() { _, _ = far.Write(out) })
		}
	}()
	return near, nil
}

// call returns how long a call took, and its failure's cause.
func (b *bubble) call(ctx context.Context, request string, blocking bool) (time.Duration, error) {
	began, finished := time.Now(), make(chan struct{}, 1)
	k := &Call{Kind: wire.KindCommit, Blocking: blocking, Request: []byte(request), Owner: finisher(func() { finished <- struct{}{} })}
	if b.Start(ctx, "p", k, began) != nil {
		b.t.Error("the call was turned away")
		return 0, nil
	}
	if blocking {
		b.Await(ctx, finished)
	} else {
		<-finished
	}
	if k.Failure != nil {
		return time.Since(began), k.Failure.Cause
	}
	return time.Since(began), nil
}

func TestAnIdleClientRunsNoTimerAndPollsNothing(t *testing.T) {
	inBubble(t, time.Millisecond, 0, func(b *bubble) {
		_, _ = b.call(context.Background(), "r", true)
		time.Sleep(2 * doubtAfter)
		polls, writes := b.polls.Load(), b.writes.Load()
		if planned := instant(b.watcher.dueAt.Load()); planned != never {
			t.Errorf("a tick is planned for %v", planned)
		}
		if time.Sleep(24 * time.Hour); b.polls.Load() != polls || b.writes.Load() != writes {
			t.Errorf("a day took %d polls and %d writes", b.polls.Load()-polls, b.writes.Load()-writes)
		}
	})
}

func TestHealthyCallsNeedFewTicksAndNoPause(t *testing.T) {
	inBubble(t, time.Millisecond, 0, func(b *bubble) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		ticks := map[int64]bool{}
		for range 1000 {
			if took, err := b.call(ctx, "r", true); took != b.answerAfter || err != nil {
				t.Fatalf("a lone call took %v: %v", took, err)
			}
			ticks[b.watcher.dueAt.Load()] = true
		}
		if most := int(time.Second/worryAfter) + 2; len(ticks) > most {
			t.Errorf("a second took %d ticks, not %d", len(ticks), most)
		}
	})
}

func TestCallsThatTrickleInShareWrites(t *testing.T) {
	const calls, gap = 1000, 100 * time.Microsecond
	inBubble(t, 2*time.Millisecond, 0, func(b *bubble) {
		for range calls {
			go func() {
				if took, err := b.call(context.Background(), "r", false); took > b.answerAfter+longestPause || err != nil {
					t.Errorf("a call took %v: %v", took, err)
				}
			}()
			time.Sleep(gap)
		}
		if time.Sleep(time.Second); b.writes.Load() > calls/4 {
			t.Errorf("%d calls took %d writes", calls, b.writes.Load())
		}
	})
}

// deadlineOnly is never done, like the context of a call that has only the client's timeout.
type deadlineOnly struct {
	context.Context
	at time.Time
}

func (d deadlineOnly) Deadline() (time.Time, bool) { return d.at, true }

// Other calls keep the lane healthy, so nothing else brings a tick forward.
func TestACallEndsWithinATickOfItsContext(t *testing.T) {
	for _, after := range []time.Duration{3 * time.Millisecond, 70 * time.Millisecond, 1234 * time.Millisecond} {
		for _, blocking := range []bool{false, true} {
			inBubble(t, time.Millisecond, 0, func(b *bubble) {
				busy, stop := context.WithCancel(context.Background())
				// The other caller must have ended before the client is closed.
				var other sync.WaitGroup
				defer other.Wait()
				defer stop()
				other.Go(func() {
					for busy.Err() == nil {
						_, _ = b.call(context.Background(), "r", true)
					}
				})
				expect := func(ctx context.Context, want error) {
					if took, err := b.call(ctx, "ignore", blocking); !errors.Is(err, want) || took < after || took > after+tickPeriod {
						t.Errorf("blocking %t: got %v after %v, want %v after %v", blocking, err, took, want, after)
					}
				}
				ctx, cancel := context.WithCancel(context.Background())
				time.AfterFunc(after, cancel)
				expect(ctx, context.Canceled)
				expect(deadlineOnly{context.Background(), time.Now().Add(after)}, context.DeadlineExceeded)
			})
		}
	}
}

func TestAQuietLaneAsksForTheMapAsOftenAsTheNodesCanBear(t *testing.T) {
	for mapAfter, want := range map[time.Duration][2]int64{time.Millisecond: {45, 50}, 30 * time.Millisecond: {4, 7}} {
		inBubble(t, time.Millisecond, mapAfter, func(b *bubble) {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			go func() { _, _ = b.call(ctx, "ignore", true) }()
			if time.Sleep(doubtAfter + tickPeriod + time.Microsecond); b.polls.Load() == 0 {
				t.Error("the first poll is late")
			}
			if <-ctx.Done(); b.polls.Load() < want[0] || b.polls.Load() > want[1] {
				t.Errorf("with polls that take %v, a second had %d", mapAfter, b.polls.Load())
			}
		})
	}
}

func TestSlowPollsHardlyDelayAFailover(t *testing.T) {
	const mapAfter = 30 * time.Millisecond
	inBubble(t, time.Millisecond, mapAfter, func(b *bubble) {
		ctx, cancel := context.WithTimeout(context.Background(), failoverLasts)
		defer cancel()
		go func() { _, _ = b.call(ctx, "ignore", true) }()
		time.Sleep(tickPeriod)
		for _, l := range b.routes.Load().lanes {
			l.disconnected(l.link, b.now())
		}
		if <-ctx.Done(); b.polls.Load() < int64(failoverLasts/(3*mapAfter)) {
			t.Errorf("the failover had %d polls", b.polls.Load())
		}
	})
}

type finisher func()

func (finisher) Prepare()  {}
func (f finisher) Finish() { f() }
