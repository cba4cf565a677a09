package gateway

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/memory/ledger"
)

func TestCompressedSavesAreChargedByTheirSize(t *testing.T) {
	const callers, size = 16, 75_000
	n, value := newTestNode(t, floor), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stub, ended := n.stub(nil, connect.WithSendGzip()), make(chan error, callers)
	for range callers {
		go func() {
			_, err := stub.Commit(ctx, save(stalled, value))
			ended <- err
		}()
	}
	n.until("all wait for their shard", func() bool {
		if len(ended) > 0 {
			t.Fatal(<-ended)
		}
		held := n.memory.Reserved()
		return held >= callers*copies*size && held <= callers*(copies+1)*size
	})
	if _, err := stub.Commit(ctx, save(sound, value)); err != nil {
		t.Fatal(err)
	}
	if _, err := stub.Commit(ctx, save(sound, make([]byte, 2*maxBody))); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Fatalf("a message that inflates beyond the limit got %v", err)
	}
}

func TestTheGreatestSavesOfOneConnectionWaitTheirTurn(t *testing.T) {
	const callers = 4
	n, ended := newTestNode(t, floor), make(chan error, callers)
	other := n.memory.GatewayLarge.Lease()
	other.Reserve(100 * floor)
	stub := n.stub(nil)
	for range callers {
		go func() {
			_, err := stub.Commit(t.Context(), save(sound, make([]byte, catena.MaxValueSize)))
			ended <- err
		}()
	}
	n.until("a body waits", func() bool { return n.memory.GatewayLarge.Awaited() || len(ended) == callers })
	if _, err := stub.Commit(t.Context(), save(sound, nil)); err != nil {
		t.Fatalf("a small call on the same connection got %v", err)
	}
	other.Release()
	for range callers {
		if err := <-ended; err != nil {
			t.Error(err)
		}
	}
}

var uncompressed = connect.WithAcceptCompression("gzip", nil, nil)

// pausable is the connection of a process that can be stopped.
type pausable struct {
	net.Conn
	paused *atomic.Bool
	ended  <-chan struct{}
}

func (p pausable) Read(b []byte) (int, error) {
	if p.paused.Load() {
		<-p.ended
	}
	return p.Conn.Read(b)
}

func TestAPausedCallerInHTTP2LosesItsMemoryToOthers(t *testing.T) {
	n := newTestNode(t, floor)
	var paused atomic.Bool
	stub := n.stub(func(conn net.Conn) net.Conn { return pausable{conn, &paused, t.Context().Done()} }, uncompressed)
	if _, err := stub.Read(t.Context(), readOf(1)); err != nil {
		t.Fatal(err)
	}
	paused.Store(true)
	for range 64 {
		go func() { _, _ = stub.Read(t.Context(), readOf(1<<20)) }()
	}
	n.until("it has all the memory", n.memory.GatewayLarge.Awaited)
	// This ends before the limit that holds when nobody lacks memory.
	ctx, cancel := context.WithTimeout(t.Context(), bodyTimeout*5/6)
	defer cancel()
	all := n.memory.GatewayLarge.Lease()
	if err := all.Await(ctx, 100*floor); err != nil {
		t.Fatal(err)
	}
	if all.Release(); ctx.Err() != nil {
		t.Fatal("the memory came too late")
	}
	for n.memory.Reserved() > 0 {
		if time.Sleep(time.Millisecond); ctx.Err() != nil {
			t.Fatalf("the paused caller still holds %d bytes", n.memory.Reserved())
		}
	}
}

func TestABatchsReplyKeepsToItsLimit(t *testing.T) {
	n := newTestNode(t, 64<<20)
	for name, options := range map[string][]connect.ClientOption{"binary": nil, "JSON": {connect.WithProtoJSON()}} {
		for size, count := range map[int]int{400_000: 60, catena.MaxValueSize - 1<<20: 7} {
			read := readOf(size)
			read.Binary = true
			calls := append(slices.Repeat([]*api.Call{{Request: &api.Call_Read{Read: read}, TimeoutMs: 100_000}}, count), patientSave(sound, 1))
			got, err := n.stub(nil, append(options, connect.WithReadMaxBytes(maxBody), uncompressed)...).Batch(t.Context(), &api.Calls{Calls: calls})
			if err != nil {
				t.Fatalf("%d reads of %d bytes in %s: %v", count, size, name, err)
			}
			if proto.Size(got) < maxBody/2 || got.GetAnswers()[count].GetApplied() == nil {
				t.Errorf("the reply in %s has %d bytes, and ends with %v", name, proto.Size(got), got.GetAnswers()[count])
			}
			for _, a := range got.GetAnswers() {
				if f := a.GetFailure(); f != nil && f.GetOutcome() != api.Outcome_RETRYABLE {
					t.Errorf("got %v", f)
				}
			}
		}
	}
}

type lateReader struct{ io.Reader }

func (l lateReader) Read(p []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	return l.Reader.Read(p)
}

func TestARequestThatNeverRanHasTheStatusOfItsOutcome(t *testing.T) {
	h := closedGateway(t)
	for _, c := range []struct {
		path, header, value string
		status              int
		outcome             string
	}{
		{"/v1/commit", "Connect-Timeout-Ms", "1", 503, "RETRYABLE"},
		{"/v1/read", "Connect-Timeout-Ms", "1", 503, "RETRYABLE"},
		{"/v1/batch", "Connect-Timeout-Ms", "1", 503, "RETRYABLE"},
		{"/v1/resolve", "Connect-Timeout-Ms", "1", 500, "UNKNOWN"},
		{"/v1/commit", "Content-Encoding", "br", 400, "INVALID"},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, c.path, lateReader{strings.NewReader("{}")})
		r.Header.Set("Content-Type", "application/json")
		r.Header.Set(c.header, c.value)
		if h.ServeHTTP(w, r); w.Code != c.status || !strings.Contains(w.Body.String(), `"outcome":"`+c.outcome+`"`) {
			t.Errorf("%s with %s got %d %s", c.path, c.header, w.Code, w.Body)
		}
	}
}

func TestNoCallOutlastsTheLimit(t *testing.T) {
	var deadline time.Time
	h := admit(ledger.New(floor), unary(api.CatenaReadProcedure, func(ctx context.Context, _ *api.ReadRequest) (*api.ReadResponse, error) {
		deadline, _ = ctx.Deadline()
		return new(api.ReadResponse), nil
	}))
	r := httptest.NewRequest(http.MethodPost, "/v1/read", strings.NewReader("{}"))
	r.Header.Set("Content-Type", "application/json")
	r.Header.Set("Connect-Timeout-Ms", "600000")
	if h.ServeHTTP(httptest.NewRecorder(), r); deadline.IsZero() || time.Until(deadline) > callTimeout {
		t.Fatalf("the call has until %v", deadline)
	}
}

func TestALargeReadInABatchWaitsForMemory(t *testing.T) {
	n := newTestNode(t, floor)
	other := n.memory.GatewayLarge.Lease()
	other.Set(n.memory.GatewayLarge.Free() - floor)
	overdraft := n.memory.GatewayLarge.Lease()
	overdraft.Reserve(100 * floor)
	answered := make(chan *api.Answers, 1)
	go func() {
		got, _ := n.stub(nil).Batch(t.Context(), &api.Calls{Calls: []*api.Call{{Request: &api.Call_Read{Read: readOf(catena.MaxValueSize)}}}})
		answered <- got
	}()
	n.until("the read waits", func() bool { return n.memory.GatewayLarge.Awaited() || len(answered) > 0 })
	overdraft.Release()
	if got := (<-answered).GetAnswers(); len(got) != 1 || got[0].GetSnapshot() == nil {
		t.Fatalf("got %v", got)
	}
	n.until("the batch has given all back", func() bool { return n.memory.Reserved() == other.Held() })
}
