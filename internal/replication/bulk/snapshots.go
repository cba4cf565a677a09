package bulk

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/engine"
)

// A snapshot takes minutes, so it must outlast its connection. The source keeps it for a while,
// and the receiver asks again with its ID and the number of bytes that it has.
//
// An answer begins with a zero byte for each second that the source needs to get ready.
// Then come a one, the header, and the stream in pieces.

const (
	notReady, ready = 0, 1
	notReadyEvery   = time.Second
	// keptFor is how long a snapshot that nobody reads is kept. It holds the space of files that the database has given up.
	keptFor = 20 * time.Second
)

type snapshotHeader struct {
	ID uint64
	// Size is the bytes of the stream's files.
	Size int64
}

// outgoing is the snapshot of one shard for one receiver.
type outgoing struct {
	snapshotHeader
	// turn is held by whoever sends or deletes it.
	turn       sync.Mutex
	checkpoint *engine.Checkpoint

	// The server's mutex guards the rest. user counts the requests, and end is the latest one's or its timer's.
	user int
	end  func()
}

type transfer struct {
	to    cluster.NodeName
	shard cluster.ShardID
}

func parseTransfer(w http.ResponseWriter, r *http.Request) (t transfer, id uint64, ok bool) {
	t.to = cluster.NodeName(r.URL.Query().Get("to"))
	ok = transport.Number(w, r, "shard", &t.shard) && transport.Number(w, r, "id", &id)
	return t, id, ok
}

// leastOf returns the earliest position at which a snapshot is of use to the receiver, or zero if that names none.
func leastOf(r *http.Request) cluster.Seq {
	least, _ := strconv.ParseUint(r.URL.Query().Get("least"), 10, 64)
	return cluster.Seq(least)
}

// serveSnapshot begins a snapshot if the ID is zero, and otherwise goes on with that one.
func (s *Server) serveSnapshot(w http.ResponseWriter, r *http.Request) {
	var from uint64
	t, id, ok := parseTransfer(w, r)
	if !ok || !transport.Number(w, r, "from", &from) {
		return
	}
	db := s.store(t.shard)
	if db == nil {
		http.Error(w, fmt.Sprintf("this node has no copy of shard %d", t.shard), http.StatusNotFound)
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	o, user := s.take(t, id, func() {
		cancel()
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now())
	})
	if o == nil {
		http.Error(w, fmt.Sprintf("this node no longer has that snapshot of shard %d", t.shard), http.StatusGone)
		return
	}
	out := &connection{ResponseWriter: w}
	err := s.send(ctx, o, db, out, int64(from), levelOf(r), leastOf(r))
	// A failure that is not the connection's would only come again.
	if s.leave(t, o, user, err == nil || out.broken || ctx.Err() != nil); err != nil {
		panic(http.ErrAbortHandler)
	}
}

func (s *Server) send(ctx context.Context, o *outgoing, db *store.Shard, out *connection, from int64, level release.Level, least cluster.Seq) error {
	waited := out.announceWait()
	o.turn.Lock()
	defer o.turn.Unlock()
	lease, err := db.AwaitSending(ctx)
	defer lease.Release()
	// A request that was ended may have its turn after the snapshot was deleted.
	if err = cmp.Or(err, ctx.Err()); err == nil && o.checkpoint == nil {
		o.checkpoint, err = db.Checkpoint(ctx, least)
	}
	if waited(); err != nil {
		return err
	}
	if o.checkpoint.Level > level {
		return errAboveLevel
	}
	o.Size = o.checkpoint.Size
	if _, err := out.Write([]byte{ready}); err != nil {
		return err
	}
	if err := errors.Join(binary.Write(out, binary.BigEndian, o.snapshotHeader), out.flush()); err != nil {
		return err
	}
	return o.checkpoint.Send(ctx, throttled{ctx, inPieces(out), s.limiter, transport.Queueing}, from)
}

// take gives a snapshot to a new request, and ends the one before. It returns nil if there is none with that ID.
func (s *Server) take(t transfer, id uint64, end func()) (_ *outgoing, user int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := s.outgoing[t]
	switch {
	case id == 0:
		s.dropLocked(t)
		o = &outgoing{snapshotHeader: snapshotHeader{ID: rand.Uint64() | 1}}
		s.outgoing[t] = o
	case o == nil || o.ID != id:
		return nil, 0
	default:
		o.end()
	}
	o.user, o.end = o.user+1, end
	return o, o.user
}

// leave ends a request. The snapshot waits for another if it is to be kept.
func (s *Server) leave(t transfer, o *outgoing, user int, keep bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.outgoing[t] != o || o.user != user {
		return
	}
	if o.end = func() {}; !keep {
		s.dropLocked(t)
		return
	}
	timer := time.AfterFunc(s.keptFor, func() { s.leave(t, o, user, false) })
	o.end = func() { timer.Stop() }
}

func (s *Server) dropLocked(t transfer) {
	o := s.outgoing[t]
	if o == nil {
		return
	}
	delete(s.outgoing, t)
	o.end()
	go func() {
		o.turn.Lock()
		defer o.turn.Unlock()
		if o.checkpoint != nil {
			_ = o.checkpoint.Discard() // the next start deletes what is left
		}
	}()
}

// endSnapshot is the receiver's word that it needs no more.
func (s *Server) endSnapshot(w http.ResponseWriter, r *http.Request) {
	t, id, ok := parseTransfer(w, r)
	s.mu.Lock()
	defer s.mu.Unlock()
	if o := s.outgoing[t]; ok && o != nil && o.ID == id {
		s.dropLocked(t)
	}
}

// connection is an answer that remembers whether a write has failed.
type connection struct {
	http.ResponseWriter
	broken bool
}

func (c *connection) Write(p []byte) (int, error) {
	n, err := c.ResponseWriter.Write(p)
	c.broken = c.broken || err != nil
	return n, err
}

func (c *connection) flush() error {
	err := http.NewResponseController(c.ResponseWriter).Flush()
	c.broken = c.broken || err != nil
	return err
}

// announceWait tells the receiver to go on waiting, until end is called.
func (c *connection) announceWait() (end func()) {
	over := make(chan struct{})
	var announcer sync.WaitGroup
	announcer.Go(func() {
		for ticks := time.Tick(notReadyEvery); ; {
			select {
			case <-over:
				return
			case <-ticks:
				_, _ = c.Write([]byte{notReady})
				_ = c.flush()
			}
		}
	})
	return func() {
		close(over)
		announcer.Wait()
	}
}
