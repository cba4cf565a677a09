package contract

import (
	"context"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/packets"
	"example.com/catena/internal/check/testport"
)

// relayed is a client whose streams and datagrams pass a proxy in front of each node.
type relayed struct {
	transport.Network
	t      *testing.T
	client *catena.Client
	fronts map[string]string
	relays []*packets.Relay
	// dials counts the streams, of which the first dead pass nothing any more.
	dials, dead atomic.Int64
}

func newRelayed(t *testing.T) *relayed {
	r := &relayed{t: t, fronts: map[string]string{}}
	for _, node := range shared.Nodes() {
		// A free port for streams may be taken for datagrams.
		front := testport.Dead(t)
		relay, err := packets.Listen(front, node.Address)
		for tries := 0; err != nil && tries < 10; tries++ {
			front = testport.Dead(t)
			relay, err = packets.Listen(front, node.Address)
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(relay.Close)
		listener, err := net.Listen("tcp", front)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		go r.serve(listener, node.Address)
		r.fronts[node.Address], r.relays = front, append(r.relays, relay)
	}
	var err error
	if r.client, err = catena.NewClient(address, &catena.Options{Network: r, Timeout: time.Minute}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.client.Close)
	return r
}

func (r *relayed) Dial(ctx context.Context, address, path string, header http.Header) (net.Conn, error) {
	return r.Network.Dial(ctx, r.fronts[address], path, header)
}

func (r *relayed) serve(listener net.Listener, node string) {
	for {
		front, err := listener.Accept()
		if err != nil {
			return
		}
		back, err := net.Dial("tcp", node)
		if err != nil {
			_ = front.Close()
			continue
		}
		number := r.dials.Add(1)
		for _, ends := range [][2]net.Conn{{front, back}, {back, front}} {
			go func() {
				defer ends[0].Close()
				_, _ = io.Copy(mortal{ends[0], r, number}, ends[1])
			}()
		}
	}
}

type mortal struct {
	to     io.Writer
	r      *relayed
	number int64
}

func (m mortal) Write(p []byte) (int, error) {
	if m.number <= m.r.dead.Load() {
		return len(p), nil
	}
	return m.to.Write(p)
}

func (r *relayed) set(toNodes, toClient packets.Faults) {
	for _, relay := range r.relays {
		relay.ToServer.Set(toNodes)
		relay.ToCallers.Set(toClient)
	}
}

func (r *relayed) seen() (toNodes, toClient int64) {
	for _, relay := range r.relays {
		toNodes, toClient = toNodes+relay.ToServer.Seen.Load(), toClient+relay.ToCallers.Seen.Load()
	}
	return toNodes, toClient
}

// count has some callers each raise a counter of its own and read it. An answer that went to the wrong
// call, or a call that ran twice or not at all, shows as a wrong count.
func (r *relayed) count(callers, times int) {
	var group sync.WaitGroup
	for caller := range int64(callers) {
		group.Go(func() {
			p, step := newPartition(), 1+1000*caller
			for want := step; want <= step*int64(times); want += step {
				dials := r.dials.Load()
				result, err := r.client.Commit(r.t.Context(), catena.NewTxn(p).Add("n", step))
				if err != nil || result.Counters[0] != want || result.Replay && r.dials.Load() == dials {
					r.t.Errorf("the add that leads to %d gave %+v, %v", want, result, err)
					return
				}
				if v, err := r.client.Get(r.t.Context(), p, "n"); err != nil || v.Counter != want {
					r.t.Errorf("the get of %d gave %+v, %v", want, v, err)
					return
				}
			}
		})
	}
	group.Wait()
}

// awaitDatagrams returns once most calls and answers take them.
func (r *relayed) awaitDatagrams() {
	r.t.Helper()
	const times = 20
	for deadline := time.Now().Add(2 * time.Minute); !r.t.Failed(); time.Sleep(10 * time.Millisecond) {
		calls, answers := r.seen()
		r.count(1, times)
		if nowCalls, nowAnswers := r.seen(); nowCalls-calls > 3*times/2 && nowAnswers-answers > 3*times/2 {
			return
		} else if time.Now().After(deadline) {
			r.t.Fatalf("%d calls took %d datagrams, and their answers %d", 2*times, nowCalls-calls, nowAnswers-answers)
		}
	}
}

var packetFaults = map[string][2]packets.Faults{
	"rare faults":         {packets.Each(0.01), packets.Each(0.01)},
	"frequent faults":     {packets.Each(0.1), packets.Each(0.1)},
	"all doubled":         {{Doubled: 1}, {Doubled: 1}},
	"all replayed":        {{Replayed: 1}, {Replayed: 1}},
	"calls late":          {{Late: 0.3}, {}},
	"answers late":        {{}, {Late: 0.3}},
	"calls blocked":       {packets.Blocked, {}},
	"answers blocked":     {{}, packets.Blocked},
	"only tiny ones pass": {{Longest: 70}, {Longest: 70}},
}

func TestCallsRunOnceWhateverBefallsTheirDatagrams(t *testing.T) {
	for name, faults := range packetFaults {
		t.Run(name+" from the start", func(t *testing.T) {
			t.Parallel()
			r := newRelayed(t)
			r.set(faults[0], faults[1])
			r.count(6, 60)
			if toNodes, _ := r.seen(); toNodes == 0 {
				t.Error("the client tried no datagram")
			}
		})
		t.Run(name+" for a while", func(t *testing.T) {
			t.Parallel()
			r := newRelayed(t)
			r.awaitDatagrams()
			r.set(faults[0], faults[1])
			r.count(6, 60)
			r.set(packets.Faults{}, packets.Faults{})
			r.awaitDatagrams()
		})
	}
}

func TestAnIdleClientSendsNoDatagramsThoughTheyAreBlocked(t *testing.T) {
	r := newRelayed(t)
	r.set(packets.Blocked, packets.Blocked)
	if err := r.client.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second)
	if probes, _ := r.seen(); probes > int64(len(r.relays)) {
		t.Fatalf("%d nodes have got %d probes", len(r.relays), probes)
	}
}

func TestCallbacksForDifferentNodesRunAtTheSameTime(t *testing.T) {
	if runtime.GOMAXPROCS(0) < 2 {
		t.Skip("one core runs one at a time")
	}
	r := newRelayed(t)
	if err := r.client.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	r.count(12, 20)
	var running atomic.Int64
	var overlapped atomic.Bool
	var calls sync.WaitGroup
	for tries := 0; tries < 200 && !overlapped.Load(); tries++ {
		before, _ := r.seen()
		for range 2 {
			calls.Add(1)
			err := r.client.ReadAsync(t.Context(), catena.NewQuery(newPartition()).Get("n"), func(catena.Snapshot, error) {
				defer calls.Done()
				defer running.Add(-1)
				if running.Add(1) > 1 {
					overlapped.Store(true)
				}
				time.Sleep(5 * time.Millisecond)
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		calls.Wait()
		if after, _ := r.seen(); after-before != 2 {
			overlapped.Store(false)
		}
	}
	if !overlapped.Load() {
		t.Fatal("the answers of two datagrams were never handed on together")
	}
}

func TestCallsThatEndEarlyStillFindThatDatagramsAreBlocked(t *testing.T) {
	r, p := newRelayed(t), newPartition()
	r.awaitDatagrams()
	get := func(ctx context.Context) { _, _ = r.client.Get(ctx, p, "n") }
	for range 20 {
		get(t.Context())
	}
	r.set(packets.Blocked, packets.Blocked)
	before, _ := r.seen()
	for range 40 {
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(2*time.Millisecond, cancel)
		get(ctx)
	}
	// A few are probes.
	if after, _ := r.seen(); after-before > 20 {
		t.Fatalf("the client sent %d more datagrams", after-before)
	}
}

func TestDatagramsDoNotHideADeadStream(t *testing.T) {
	r, p := newRelayed(t), newPartition()
	add := func(ctx context.Context) error {
		_, err := r.client.Commit(ctx, catena.NewTxn(p).Add("n", 1))
		return err
	}
	r.awaitDatagrams()
	for range 20 {
		if err := add(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	r.dead.Store(r.dials.Load())
	ctx, stop := context.WithCancel(t.Context())
	var adding sync.WaitGroup
	adding.Go(func() {
		for add(ctx) == nil {
			time.Sleep(time.Millisecond)
		}
	})
	defer adding.Wait()
	defer stop()
	// That is too much for a datagram, and too little for the connection of large writes.
	if _, err := r.client.Commit(t.Context(), catena.NewTxn(p).Put("k", make([]byte, 4<<10))); err != nil {
		t.Fatal(err)
	}
}

func TestAWriteWhoseDatagramMayYetArriveIsUnknown(t *testing.T) {
	r, p := newRelayed(t), newPartition()
	r.awaitDatagrams()
	for range 20 {
		if _, err := r.client.Commit(t.Context(), catena.NewTxn(p).Add("n", 1)); err != nil {
			t.Fatal(err)
		}
	}
	r.dead.Store(r.dials.Load())
	r.set(packets.Faults{Late: 1}, packets.Blocked)
	var retryable int64
	const tries = 10
	for range tries {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		_, err := r.client.Commit(ctx, catena.NewTxn(p).Add("late", 1))
		if cancel(); catena.OutcomeOf(err) == catena.Retryable {
			retryable++
		}
	}
	time.Sleep(200 * time.Millisecond)
	if v, err := client.Get(t.Context(), p, "late"); err != nil || v.Counter > tries-retryable {
		t.Fatalf("%d of %d adds were retryable, and the counter is %d, %v", retryable, tries, v.Counter, err)
	}
}
