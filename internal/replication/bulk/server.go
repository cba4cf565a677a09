// Package bulk copies log entries and snapshots between nodes, on connections
// of its own and at a limited rate. A source serves what its disk holds without
// asking its replica: an entry is named by its position and a snapshot holds
// only committed state, so the receiver can tell whether either is of use.
package bulk

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/record"
)

const (
	entriesPath  = "/internal/v1/entries"
	snapshotPath = "/internal/v1/snapshot"
	// levelHeader has the level of the receiver's folder.
	levelHeader = "Catena-Folder-Level"
	// burst is the most that is written to a connection at once.
	burst = 256 << 10
	// At a low rate the pieces are smaller, so that this many receivers each get
	// one in a second. One that waits too long for its piece gives up.
	piecesPerSecond = 256
	// TCP would fill the path's buffers, in which the chains' entries wait too. So each burst's worth of bytes is held back for
	// a multiple of what the round trips have risen beyond mostQueueing. longestYield leaves a copy over 1 MB/s in any case.
	mostQueueing = 20 * time.Millisecond
	yieldFactor  = 4
	longestYield = 200 * time.Millisecond
)

// ReadLog returns one batch of consecutive entries from the start of span, or
// none if the node's log lacks the first.
type ReadLog func(cluster.ShardID, cluster.Span) ([]cluster.Entry, error)

// Server is the source of copies.
type Server struct {
	readLog ReadLog
	store   func(cluster.ShardID) *store.Shard
	disk    func() *cluster.Disk
	limiter *rate.Limiter
	keptFor time.Duration
	memory  *ledger.Ledger

	mu       sync.Mutex
	outgoing map[transfer]*outgoing
}

// NewServer sends at most bytesPerSecond in all. store returns nil for a shard that the node lacks.
func NewServer(readLog ReadLog, store func(cluster.ShardID) *store.Shard, disk func() *cluster.Disk, memory *ledger.Ledger, bytesPerSecond int64) *Server {
	return &Server{
		readLog: readLog, store: store, disk: disk, limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), 8*burst),
		keptFor: keptFor, memory: memory, outgoing: map[transfer]*outgoing{},
	}
}

// Routes adds the server's paths to mux.
func (s *Server) Routes(mux *http.ServeMux) {
	mux.HandleFunc("GET "+entriesPath, s.serveEntries)
	mux.HandleFunc("GET "+snapshotPath, s.serveSnapshot)
	mux.HandleFunc("DELETE "+snapshotPath, s.endSnapshot)
}

// errAboveLevel is for a joiner that has missed the end of its chain, and so an upgrade that did not wait for it.
var errAboveLevel = errors.New("the copy is of a higher level than the receiver's folder")

// levelOf returns zero for a receiver that names none.
func levelOf(r *http.Request) release.Level {
	level, _ := strconv.ParseUint(r.Header.Get(levelHeader), 10, 8)
	return release.Level(level)
}

func (s *Server) serveEntries(w http.ResponseWriter, r *http.Request) {
	var shard cluster.ShardID
	var span cluster.Span
	if !transport.Number(w, r, "shard", &shard) || !transport.Number(w, r, "first", &span.First) || !transport.Number(w, r, "last", &span.Last) {
		return
	}
	// Until it is encoded a batch is in memory twice. It may have the greatest value, if the node's budget is meant for those.
	account := &s.memory.Batches
	lease := account.Lease()
	if lease.Await(r.Context(), min(s.memory.Floor(), 2*wire.MaxValue)) != nil {
		http.Error(w, "no memory for a batch", http.StatusServiceUnavailable)
		return
	}
	defer lease.Release()
	entries, err := s.readLog(shard, span)
	level := levelOf(r)
	if slices.ContainsFunc(entries, func(e cluster.Entry) bool { return record.LevelOf(e.Payload) > level }) {
		err = errAboveLevel
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	body := Batch{entries, s.disk().Shards[shard]}.encode(r.URL.Query().Has(withSums))
	lease.Set(len(body))
	out := throttled{r.Context(), inPieces(watched{w, account}), s.limiter, transport.Queueing}
	// With a length the receiver sees each byte as it comes, and takes no slow link for a silent one.
	pieces := (len(body) + out.piece() - 1) / out.piece()
	w.Header().Set("Content-Length", strconv.Itoa(len(body)+pieces*pieceHead))
	_, _ = out.Write(body)
}

// watched cuts a receiver off that stands still while others lack the account's memory. They give up after entriesPatience.
type watched struct {
	http.ResponseWriter
	account *ledger.Account
}

func (w watched) Write(p []byte) (int, error) {
	return w.account.Write(w.ResponseWriter, p, entriesPatience/2, func() {
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Unix(1, 0)) // it fails only on a connection that is closed already
	})
}

type throttled struct {
	ctx      context.Context
	to       io.Writer
	limiter  *rate.Limiter
	queueing func(context.Context) time.Duration
}

func (t throttled) piece() int { return min(int(t.limiter.Limit())/piecesPerSecond+1, burst) }

func (t throttled) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		n := min(len(p)-written, t.piece())
		if delay := t.queueing(t.ctx); delay > mostQueueing {
			sleep.For(t.ctx, min(yieldFactor*(delay-mostQueueing), longestYield)*time.Duration(n)/burst)
		}
		if err = t.limiter.WaitN(t.ctx, n); err == nil {
			n, err = t.to.Write(p[written : written+n])
			written += n
		}
	}
	return written, err
}

// withSums is the parameter that asks for each entry's sum. It needs release.Level3.
const withSums = "sums"

func (batch Batch) encode(summed bool) []byte {
	size := binary.MaxVarintLen64
	for _, e := range batch.Entries {
		size += 4*binary.MaxVarintLen64 + len(e.Payload)
	}
	b := binary.AppendUvarint(make([]byte, 0, size), uint64(batch.CopySize))
	for _, e := range batch.Entries {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(e.Epoch)), uint64(e.Seq))
		if b = wire.AppendBytes(b, e.Payload); summed {
			b = binary.AppendUvarint(b, uint64(e.Sum))
		}
	}
	return b
}

func decodeBatch(b []byte, summed bool) (Batch, error) {
	d := wire.NewDecoder(b)
	batch := Batch{CopySize: int64(d.Uvarint())}
	for d.More() {
		at := cluster.Position{Epoch: cluster.Epoch(d.Uvarint()), Seq: cluster.Seq(d.Uvarint())}
		e := cluster.Entry{Position: at, Payload: d.Bytes()}
		if summed {
			e.Sum = cluster.EntrySum(d.Uvarint())
		}
		batch.Entries = append(batch.Entries, e)
	}
	if err := d.Err(); err != nil {
		return Batch{}, err
	}
	return batch, nil
}
