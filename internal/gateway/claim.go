package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/internal/base/ledger"
	"example.com/catena/internal/base/wire"
)

const (
	// A request's body must arrive in bodyTimeout, and its answer must have left in callTimeout.
	bodyTimeout = 30 * time.Second
	callTimeout = 2 * time.Minute
	// While others lack memory, a large message may stand still for only stallTimeout.
	stallTimeout = 2 * time.Second

	// A body is in memory as it came, decoded, encoded for the client, and in the client's connection. An answer goes the other way.
	copies = 4
	// callOverhead stands for the memory of a call beside its bytes, and goroutineOverhead for that of a goroutine and its buffers.
	callOverhead      = 512
	goroutineOverhead = 8 << 10
	// A claim of up to smallClaim is on an account that larger ones cannot fill.
	smallClaim = copies * wire.Large
	// maxInflation is the most by which gzip can expand a body.
	maxInflation = 1032
)

var errFull = errors.New("the node has no room for more gRPC and JSON calls; nothing happened, so try again")

func noRoom(outcome catena.Outcome) error {
	return &catena.Error{Outcome: outcome, Reason: catena.ReasonOverloaded, Op: -1, Message: errFull.Error()}
}

// claim is one request's memory in the ledger. A body is charged as its bytes arrive, so announcing
// one reserves nothing. Only cut is safe for concurrent use.
type claim struct {
	memory       *ledger.Ledger
	small, large ledger.Lease
	isJSON       bool

	mu sync.Mutex
	// deadlines is nil once the handler has returned.
	deadlines *http.ResponseController
}

type claimKey struct{}

func claimOf(ctx context.Context) *claim { return ctx.Value(claimKey{}).(*claim) }

func newClaim(memory *ledger.Ledger, w http.ResponseWriter, r *http.Request) *claim {
	return &claim{
		memory: memory, small: memory.Gateway.Lease(), large: memory.GatewayLarge.Lease(), deadlines: http.NewResponseController(w),
		isJSON: strings.Contains(strings.ToLower(r.Header.Get("Content-Type")), "json"),
	}
}

// admit gives each request a claim.
func admit(memory *ledger.Ledger, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		now, c := time.Now(), newClaim(memory, w, r)
		defer c.release()
		// These fail only on a connection that is closed already.
		_ = c.deadlines.SetReadDeadline(now.Add(bodyTimeout))
		_ = c.deadlines.SetWriteDeadline(now.Add(callTimeout))
		r = r.WithContext(context.WithValue(r.Context(), claimKey{}, c))
		next.ServeHTTP(c.meter(w, r, func(n int) (int, bool) {
			total := min(max(c.held(), goroutineOverhead)+n, copies*maxBody)
			// The unread bytes of a body that waits would hold up the other calls of an HTTP/2 connection.
			return total, c.reserve(total) || r.ProtoMajor == 1 && c.await(r.Context(), total)
		}), r)
	})
}

func (c *claim) held() int { return c.small.Held() + c.large.Held() }

// share is how much one request of many calls should hold. It shrinks as
// memory fills, so those that hold on to theirs leave some for the next.
func (c *claim) share() int {
	return min(max(c.memory.GatewayLarge.Free()/8, wire.Large), catena.MaxRequestSize)
}

// reserve has the claim hold at least total bytes, if there is room.
func (c *claim) reserve(total int) bool {
	if total <= smallClaim && c.large.Held() == 0 {
		return c.small.Fit(total)
	}
	if !c.large.Reserve(total) {
		return false
	}
	c.small.Release()
	return true
}

// await is reserve for a large claim, but waits for as long as a call may take.
func (c *claim) await(ctx context.Context, total int) bool {
	// What it holds meanwhile must not keep small ones out.
	if total <= smallClaim || !c.large.Fit(c.held()) {
		return false
	}
	c.small.Release()
	ctx, cancel := context.WithTimeout(ctx, catena.DefaultTimeout)
	defer cancel()
	return c.large.Await(ctx, total) == nil
}

// set is for giving bytes back.
func (c *claim) set(total int) {
	if c.large.Held() > 0 {
		c.large.Set(total)
	} else {
		c.small.Set(total)
	}
}

func (c *claim) release() {
	c.set(0)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deadlines = nil
}

// cut makes reads or writes fail.
func (c *claim) cut(setDeadline func(*http.ResponseController, time.Time) error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.deadlines != nil {
		_ = setDeadline(c.deadlines, time.Unix(1, 0)) // it fails only on a connection that is closed already
	}
}

func (c *claim) cutReads()  { c.cut((*http.ResponseController).SetReadDeadline) }
func (c *claim) cutWrites() { c.cut((*http.ResponseController).SetWriteDeadline) }

// meter has r's body fail unless charge finds room for it, and returns the writer for the response. charge
// also returns the total for the message so far. A caller that stalls in a large message is cut off if others lack memory.
func (c *claim) meter(w http.ResponseWriter, r *http.Request, charge func(n int) (total int, ok bool)) http.ResponseWriter {
	body := &meteredBody{ReadCloser: r.Body, claim: c, weight: copies, charge: charge}
	for _, header := range [...]string{"Content-Encoding", "Grpc-Encoding", "Connect-Content-Encoding"} {
		if r.Header.Get(header) == "gzip" {
			body.weight = maxInflation
		}
	}
	r.Body = body
	return meteredWriter{w, c}
}

type meteredBody struct {
	io.ReadCloser
	claim  *claim
	weight int
	charge func(n int) (total int, ok bool)
}

func (b *meteredBody) Read(p []byte) (int, error) {
	var watchdog *ledger.Watchdog
	if total, _ := b.charge(0); total > smallClaim {
		watchdog = b.claim.memory.GatewayLarge.Watch(stallTimeout, b.claim.cutReads)
	}
	n, err := b.ReadCloser.Read(p)
	watchdog.Stop()
	if _, ok := b.charge(n * b.weight); n > 0 && !ok {
		return 0, connect.NewError(connect.CodeUnavailable, errFull)
	}
	return n, err
}

type meteredWriter struct {
	http.ResponseWriter
	claim *claim
}

func (w meteredWriter) Write(p []byte) (int, error) {
	if len(p) < wire.Large {
		return w.ResponseWriter.Write(p)
	}
	return w.claim.memory.GatewayLarge.Write(w.ResponseWriter, p, stallTimeout, w.claim.cutWrites)
}

func (w meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// Flush is what connect looks for. A failure shows in the next write.
func (w meteredWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }
