// Package feedserver answers consumers' polls of the change feed.
//
// Each poll begins with the confirmation that a read has. The server keeps nothing between two polls, and a poll
// that waits holds no memory and is known to no replica: it looks at its shards at a pace of its own.
package feedserver

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/catena/internal/base/cpu/cores"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/replica"
)

const (
	// A poll that waits looks at its shards at changes.Pace, or so much more rarely that all of them together look once in lookApart.
	lookApart = 200 * time.Microsecond
	// longestWait also bounds how long a node that is stopping has a poll.
	longestWait = 2 * time.Second
	// stragglersFor is how long the other shards of a poll wait for one that does not confirm its state. That then gets a poll of its own.
	stragglersFor = 50 * time.Millisecond
	// A poll has transferTimeout to arrive, and its answer to leave. While others lack memory, it may stand still for only stallTimeout.
	transferTimeout = 30 * time.Second
	stallTimeout    = 2 * time.Second
)

var errGone = errors.New("the node no longer has the shard")

// Server is a node's side of the feed.
type Server struct {
	replicas *replica.Set
	memory   *ledger.Account
	// catchingUp bounds the cores that consumers who are behind can take.
	catchingUp *semaphore.Weighted

	// Polls counts those in progress. The others count what has been sent.
	Polls          atomic.Int64
	Records, Bytes atomic.Uint64
	Pages          [changes.Rewound + 1]atomic.Uint64
}

// Routes adds the server's paths to mux.
func Routes(mux *http.ServeMux, replicas *replica.Set) *Server {
	s := &Server{replicas: replicas, memory: &replicas.Ledger.Feed, catchingUp: semaphore.NewWeighted(int64(max(cores.Count()/2, 1)))}
	mux.HandleFunc("POST "+changes.Path, s.serve)
	mux.HandleFunc("POST "+changes.PartsPath, s.serve)
	mux.HandleFunc("POST "+changes.SettingsPath, s.serveSettings)
	return s
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	s.Polls.Add(1)
	defer s.Polls.Add(-1)
	control := http.NewResponseController(w)
	// These fail only on a connection that is closed already.
	_ = control.SetReadDeadline(time.Now().Add(transferTimeout))
	_ = control.SetWriteDeadline(time.Now().Add(2 * transferTimeout))
	ctx, cancel := context.WithTimeout(r.Context(), transferTimeout)
	defer cancel()
	a := answer{Server: s, ctx: ctx, lease: s.memory.Lease()}
	defer a.release()
	if err := a.receive(r, control); err != nil {
		http.Error(w, "the poll of the change feed is refused: "+err.Error(), http.StatusBadRequest)
		return
	}
	if err := permit(r, &a.poll); err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	}
	if err := a.await(); errors.Is(err, changes.ErrLeftOut) {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	} else if err != nil {
		http.Error(w, "the node has had no room for the poll: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	a.noteHeld()
	changes.WriteHeld(w.Header(), a.pages)
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(len(a.work.encoded)))
	a.lease.Set(cap(a.work.encoded))
	if _, err := s.memory.Write(w, a.work.encoded, stallTimeout, func() { _ = control.SetWriteDeadline(time.Now()) }); err == nil {
		a.count()
	}
}

// receive reads the poll. Only one of unusual size has to reserve its memory.
func (a *answer) receive(r *http.Request, control *http.ResponseController) error {
	const decodedSize = 16
	if r.ContentLength < 0 || r.ContentLength > changes.MaxPoll {
		return errors.New("it needs a stated length of at most 4 MiB")
	}
	if r.ContentLength >= wire.Large {
		if a.base = decodedSize * int(r.ContentLength); a.lease.Await(a.ctx, a.base) != nil {
			return a.ctx.Err()
		}
		defer a.memory.Watch(stallTimeout, func() { _ = control.SetReadDeadline(time.Now()) }).Stop()
	}
	body := make([]byte, r.ContentLength)
	if _, err := io.ReadFull(r.Body, body); err != nil {
		return err
	}
	err := a.poll.Decode(body)
	a.poll.Parts = r.URL.Path == changes.PartsPath
	a.poll.Alone = r.URL.Query().Has(changes.AloneQuery)
	a.poll.Receipts = a.poll.Parts && r.URL.Query().Has(changes.ReceiptsQuery)
	if err == nil && a.poll.Parts {
		a.poll.Homes, err = changes.DecodeHomes(r.URL.Query().Get(changes.HomesQuery))
	}
	return err
}

// permit narrows the question to the partitions that the caller may read.
func permit(r *http.Request, poll *changes.Poll) (err error) {
	if poll.Parts {
		// A consumer makes many polls a second, and confirms only when it begins or reconnects.
		if transport.Audited(r.Context()); poll.Confirm {
			transport.Audit(r.Context(), "read-parts", "places", len(poll.Places))
		}
		return nil
	}
	caller := transport.CallerOf(r.Context())
	poll.Sight = caller.Sight()
	poll.Prefixes, err = changes.Permit(&caller, string(poll.Partition), poll.Prefixes)
	return err
}

var workPool = sync.Pool{New: func() any { return new(work) }}
