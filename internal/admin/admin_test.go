package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testport"
)

type backend struct {
	status Status
	err    error
	takes  time.Duration
	calls  atomic.Int32
	// errs has answers that precede err. Several backends may share it.
	errs chan error
}

func (b *backend) Status(context.Context) *Status { return &b.status }

func (b *backend) Call(context.Context, string, Request) error {
	b.calls.Add(1)
	time.Sleep(b.takes)
	select {
	case err := <-b.errs:
		return err
	default:
		return b.err
	}
}

// serve starts a process of the cluster with that ID.
func (b *backend) serve(t *testing.T, id cluster.ID) *httptest.Server {
	mux := http.NewServeMux()
	Routes(mux, b)
	seeds.Routes(mux, func() cluster.ID { return id })
	server := testport.Server(t, mux)
	server.Start()
	return server
}

func clientOf(t *testing.T, backends ...*backend) *Client {
	var addresses []string
	for _, b := range backends {
		addresses = append(addresses, b.serve(t, "test").Listener.Addr().String())
	}
	c := NewClient(new(transport.Network), addresses)
	t.Cleanup(c.Close)
	return c
}

func TestCallMovesOnAfterAFailureButNotAfterARefusal(t *testing.T) {
	last := new(backend)
	c := clientOf(t, &backend{err: errors.New("no quorum")}, &backend{err: Refuse(errors.New("no such node"))}, last)
	// A survey would order the addresses by their answers.
	c.direct = true
	err := c.Drain(t.Context(), "n")
	if !transport.Refused(err) || !strings.Contains(err.Error(), "no such node") || last.calls.Load() != 0 {
		t.Errorf("got %v, after %d calls too many", err, last.calls.Load())
	}
}

func TestACommandMovesOnAfterAFailureButNotAfterARefusalInAnyOrder(t *testing.T) {
	errs := make(chan error, 2)
	errs <- errors.New("no quorum")
	errs <- Refuse(errors.New("no such node"))
	a, b, c := &backend{errs: errs}, &backend{errs: errs}, &backend{errs: errs}
	err := clientOf(t, a, b, c).Drain(t.Context(), "n")
	calls := []int32{a.calls.Load(), b.calls.Load(), c.calls.Load()}
	if slices.Sort(calls); !transport.Refused(err) || !strings.Contains(err.Error(), "no such node") || !slices.Equal(calls, []int32{0, 1, 1}) {
		t.Errorf("got %v, and the processes have had %v calls", err, calls)
	}
}

// The time-out of a call is that of the command which waits for the relay, so the relay must move on before it.
func TestCallLeavesAHungProcessAndWaitsForABusyOne(t *testing.T) {
	hung, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer hung.Close()
	busy, last := &backend{takes: statusTimeout + 2*lifeEvery}, new(backend)
	c := NewRelay(new(transport.Network), []string{hung.Addr().String(), busy.serve(t, "test").Listener.Addr().String(), last.serve(t, "test").Listener.Addr().String()}, "test")
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
	defer cancel()
	if err := c.Drain(ctx, "n"); err != nil || busy.calls.Load() != 1 || last.calls.Load() != 0 {
		t.Errorf("got %v, after %d calls to the busy process and %d to the next", err, busy.calls.Load(), last.calls.Load())
	}
}

func TestStatusPrefersCurrentThenNewest(t *testing.T) {
	old, newer, current := &backend{status: Status{Version: 1}}, &backend{status: Status{Version: 2}}, &backend{status: Status{Version: 3, Current: true}}
	for want, c := range map[cluster.MapVersion]*Client{2: clientOf(t, old, newer, old), 3: clientOf(t, old, current, newer)} {
		if s, err := c.Status(t.Context()); err != nil || s.Version != want {
			t.Errorf("got %+v, %v, want version %d", s, err, want)
		}
	}
}

func TestAClientOutlivesTheAddressThatItWasGiven(t *testing.T) {
	given, stranger, other := new(backend), new(backend), &backend{status: Status{Version: 2, Current: true}}
	for _, server := range []*httptest.Server{stranger.serve(t, "another"), other.serve(t, "test")} {
		given.status.Nodes = append(given.status.Nodes, Node{Address: server.Listener.Addr().String(), State: cluster.NodeUp})
	}
	server := given.serve(t, "test")
	c := NewClient(new(transport.Network), []string{server.Listener.Addr().String()})
	defer c.Close()
	if _, err := c.Status(t.Context()); err != nil {
		t.Fatal(err)
	}
	server.Close()
	if err := c.Drain(t.Context(), "n"); err != nil || stranger.calls.Load() != 0 {
		t.Errorf("the call gave %v, and another cluster got %d", err, stranger.calls.Load())
	}
	if s, err := c.Status(t.Context()); err != nil || s.Version != 2 {
		t.Errorf("got %+v, %v", s, err)
	}
}

// Scripts rely on these names.
func TestAFirstCallGoesOnThroughOthers(t *testing.T) {
	given, other := &backend{err: errors.New("this process is stopping")}, new(backend)
	given.status.Nodes = []Node{{Address: other.serve(t, "test").Listener.Addr().String(), State: cluster.NodeUp}}
	if err := clientOf(t, given).Drain(t.Context(), "n"); err != nil || other.calls.Load() != 1 {
		t.Errorf("got %v, after %d calls to the other node", err, other.calls.Load())
	}
}

func TestMembersAsJSON(t *testing.T) {
	c := &cluster.Config{Open: true, Members: []cluster.Member{{Peer: cluster.Peer{Node: "a"}, Role: cluster.Full}, {Peer: cluster.Peer{Node: "b"}, Role: cluster.StandIn}}}
	shard := Describe(&cluster.Map{Settings: cluster.Settings{Replicas: 2}, Shards: []*cluster.Config{c}}).Shards[0]
	got, err := json.Marshal(shard.Members)
	if want := `[{"node":"a","state":"full","stand_in":false},{"node":"b","state":"joiner","stand_in":true}]`; err != nil || string(got) != want || shard.Whole {
		t.Errorf("got %s, %v, whole %v", got, err, shard.Whole)
	}
}

func FuzzRequest(f *testing.F) {
	f.Add([]byte("{\"shard\":0}\r\n"))
	f.Fuzz(func(t *testing.T, body []byte) {
		if r, err := decodeRequest(AcceptLossPath, bytes.NewReader(body)); err == nil && r.Shard == nil {
			t.Error("accepted a loss that names no shard")
		}
	})
}

func TestStatusFindsANodeThatKnowsTheShardsWhileTheServiceIsLost(t *testing.T) {
	restarted := &backend{status: Status{Current: true, Rebuild: new(RebuildNeed)}}
	knowing := &backend{status: Status{Current: true, Rebuild: new(RebuildNeed), Shards: make([]Shard, 2)}}
	for want, c := range map[int]*Client{0: clientOf(t, restarted), 2: clientOf(t, restarted, knowing)} {
		c.cluster, c.favourite = "test", c.addresses[0]
		if s, err := c.Status(t.Context()); err != nil || len(s.Shards) != want || !s.Current {
			t.Errorf("got %+v, %v, want %d shards", s, err, want)
		}
	}
}

func TestACallThatIsHeldUpPastItsTimeDoesNothing(t *testing.T) {
	for name, late := range map[string]seeds.Moment{"in time": "", "late": seeds.MomentAt(time.Now().Add(-2 * callTimeout)), "after a restart": "other.1"} {
		b := new(backend)
		server := b.serve(t, "test")
		// It stands for a delay by moving the call's moment back.
		delay := testport.Server(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Get("moment") != "" && late != "" {
				r.URL.RawQuery = late.Query()
			}
			server.Config.Handler.ServeHTTP(w, r)
		}))
		delay.Start()
		c := NewClient(new(transport.Network), []string{delay.Listener.Addr().String()})
		err := c.Rebuild(t.Context(), 3, nil, []cluster.NodeName{"n1"})
		if c.Close(); (err == nil) != (late == "") || (b.calls.Load() == 1) != (late == "") {
			t.Errorf("a rebuild that arrives %s is made %d times: %v", name, b.calls.Load(), err)
		}
	}
}
