package bulk

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/engine"
)

// sourceNode serves one shard.
type sourceNode struct {
	*Server
	t      *testing.T
	fs     vfs.FS
	env    *store.Env
	memory *ledger.Ledger
	mux    *http.ServeMux
}

func newSource(t *testing.T, applied ...cluster.Entry) *sourceNode {
	n := &sourceNode{t: t, fs: vfs.NewMem(), memory: ledger.New(1 << 20), mux: http.NewServeMux()}
	var err error
	n.env, err = store.NewEnv(engine.Options{FS: n.fs, Ledger: n.memory, Memory: 64 << 20, Fatal: func(err error) { t.Error(err) }})
	n.must(err)
	woken, closed := wake.New(), make(chan error)
	db, err := n.env.Open("shard", 0, woken.Raise)
	n.must(err)
	for _, e := range applied {
		db.Apply(e)
	}
	go func() {
		for {
			select {
			case <-woken:
				db.Poll()
			case <-t.Context().Done():
				closed <- db.Close()
				return
			}
		}
	}()
	t.Cleanup(func() {
		n.must(<-closed)
		n.must(n.env.Close())
	})
	n.Server = NewServer(nil, func(cluster.ShardID) *store.Shard { return db }, nil, n.memory, 1<<30)
	n.Routes(n.mux)
	return n
}

func (n *sourceNode) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *sourceNode) checkpoints() (count int) {
	names, err := n.fs.List("shard")
	n.must(err)
	for _, name := range names {
		if strings.Contains(name, string(engine.ForSending)) {
			count++
		}
	}
	return count
}

func (n *sourceNode) until(what string, done func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			n.t.Fatalf("waited in vain until %s", what)
		}
	}
}

// brittle resets its connection after so many bytes.
type brittle struct {
	http.ResponseWriter
	left int
}

func (b *brittle) Write(p []byte) (int, error) {
	n, _ := b.ResponseWriter.Write(p[:min(len(p), b.left)])
	if b.left -= n; n < len(p) {
		_ = http.NewResponseController(b.ResponseWriter).Flush()
		return n, io.ErrClosedPipe
	}
	return n, nil
}

func (b *brittle) Unwrap() http.ResponseWriter { return b.ResponseWriter }

func TestASnapshotOutlastsItsConnections(t *testing.T) {
	n := newSource(t)
	var requests atomic.Int64
	c := clientOf(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		n.mux.ServeHTTP(&brittle{w, 700}, r)
	}))
	stream, _, err := c.Snapshot(t.Context(), source, 0, 1)
	n.must(err)
	_, err = n.env.ReceiveSnapshot(t.Context(), "copy", stream)
	if n.must(err); requests.Load() < 3 || n.checkpoints() != 1 {
		t.Fatalf("%d requests made %d checkpoints", requests.Load(), n.checkpoints())
	}
	n.must(stream.Close())
	n.until("the checkpoint is deleted", func() bool { return n.checkpoints() == 0 })
}

// The receiver claims that much space.
func TestASnapshotAnnouncesTheSizeOfItsOwnFiles(t *testing.T) {
	n := newSource(t)
	n.must(durable.ReplaceFile(n.fs, "shard/db-1/no-part-of-a-checkpoint", make([]byte, 1<<20)))
	stream, size, err := clientOf(t, n.mux).Snapshot(t.Context(), source, 0, 1)
	n.must(err)
	sent, err := io.Copy(io.Discard, stream)
	n.must(errors.Join(err, stream.Close()))
	if names := sent - size; names < 0 || names > 500 {
		t.Errorf("%d bytes were announced, and %d sent", size, sent)
	}
	n.until("the checkpoint is deleted", func() bool { return n.checkpoints() == 0 })
}

func TestASnapshotThatNobodyReadsIsDeleted(t *testing.T) {
	n := newSource(t)
	n.keptFor = 10 * time.Millisecond
	c := clientOf(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { n.mux.ServeHTTP(&brittle{w, 100}, r) }))
	stream, _, err := c.Snapshot(t.Context(), source, 0, 1)
	n.must(err)
	defer stream.Close()
	n.until("the checkpoint is deleted", func() bool { return n.checkpoints() == 0 })
	if _, err := io.ReadAll(stream); err == nil || !strings.Contains(err.Error(), "no longer has that snapshot") {
		t.Fatalf("got %v", err)
	}
}

func TestASnapshotWaitsForMemoryAndItsReceiverIsToldToWait(t *testing.T) {
	n := newSource(t)
	filler, overdraft := n.memory.Copies.Lease(), n.memory.Copies.Lease()
	filler.Set(1 << 30)
	overdraft.Reserve(1)
	path := (&download{client: &Client{self: "self"}}).path()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	body, err := clientOf(t, n.mux).Request(ctx, http.MethodGet, source.Node, path, time.Minute)
	n.must(err)
	defer body.Close()
	state := []byte{ready}
	if _, err := body.Read(state); err != nil || state[0] != notReady || n.checkpoints() > 0 {
		t.Fatalf("got %v and %v, with %d checkpoints", state, err, n.checkpoints())
	}
	filler.Release()
	overdraft.Release()
	_, err = io.Copy(io.Discard, body)
	n.must(err)
	n.until("the memory is free", func() bool { return n.memory.Copies.Reserved() == 0 })
}

func TestASourceThatIsNotReadyIsGivenUpAndHasLongerTheNextTime(t *testing.T) {
	n := newSource(t)
	c := clientOf(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = w.Write(make([]byte, 3*firstWaits))
		n.mux.ServeHTTP(w, r)
	}))
	c.newest().Shards = []*cluster.Config{{Members: []cluster.Member{{Peer: source, Role: cluster.Full}}}}
	for range 2 {
		if _, _, err := c.Snapshot(t.Context(), source, 0, 1); !errors.Is(err, errNotReady) {
			t.Fatalf("a source that is in the chain and not ready gave %v", err)
		}
	}
	stream, _, err := c.Snapshot(t.Context(), source, 0, 1)
	n.must(err)
	_, err = n.env.ReceiveSnapshot(t.Context(), "copy", stream)
	n.must(errors.Join(err, stream.Close()))
	n.until("the checkpoints are deleted", func() bool { return n.checkpoints() == 0 })
}

func TestASnapshotThatHasJustBegunDoesNotWaitLongForItsSource(t *testing.T) {
	n := newSource(t)
	c := clientOf(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("id") == "0" {
			n.mux.ServeHTTP(&brittle{w, 100}, r)
			return
		}
		_, _ = w.Write(make([]byte, longestWaits-1))
		n.mux.ServeHTTP(w, r)
	}))
	c.newest().Shards = []*cluster.Config{{Members: []cluster.Member{{Peer: source, Role: cluster.Full}}}}
	stream, _, err := c.Snapshot(t.Context(), source, 0, 1)
	n.must(err)
	if _, err := io.ReadAll(stream); !errors.Is(err, errNotReady) {
		t.Errorf("got %v", err)
	}
	n.must(stream.Close())
	n.until("the checkpoint is deleted", func() bool { return n.checkpoints() == 0 })
}

func TestASnapshotThatOnlyTricklesIsGivenUp(t *testing.T) {
	t.Parallel()
	n := newSource(t)
	c := clientOver(t, n.mux, func(l net.Listener) net.Listener { return slowLink{l, 1} })
	stream, _, err := c.Snapshot(t.Context(), source, 0, 1)
	n.must(err)
	if _, err := io.ReadAll(stream); !errors.Is(err, errTrickles) {
		t.Errorf("got %v", err)
	}
	n.must(stream.Close())
	n.until("the checkpoint is deleted", func() bool { return n.checkpoints() == 0 })
}
