package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"example.com/catena"
)

const (
	// A request's body must arrive in bodyTimeout, and its answer must have left in callTimeout.
	bodyTimeout = 30 * time.Second
	callTimeout = 2 * time.Minute

	// callOverhead stands for a call's memory beside its bodies.
	callOverhead = 2 << 10
	// batchedOverhead is the same for a call among many, and itemOverhead for a key in an answer.
	batchedOverhead = 512
	itemOverhead    = 64
	// Calls of up to smallCall bytes have room that larger ones cannot take.
	smallCall = 64 << 10
	// maxInflation is the most by which gzip can expand a body.
	maxInflation = 1032
	// maxElements is far above any valid request. Two bytes can decode to an
	// element of a hundred, so a limit on bytes alone does not bound the memory.
	maxElements = 32 * catena.MaxOperations
)

var (
	errFull            = errors.New("the node has no room for more gRPC and JSON calls; nothing happened, so try again")
	errTooManyElements = fmt.Errorf("the request has over %d elements; the limit is %d operations", maxElements, catena.MaxOperations)
)

// room bounds the bytes of the calls in progress. A call is charged as its
// bytes arrive, so announcing a body reserves nothing. One that does not fit is
// refused: if it waited, its unread bytes would block its HTTP/2 connection.
type room struct {
	limit int64
	used  atomic.Int64
}

// fairShare is how much one request of many calls should hold. It shrinks as
// the room fills, so those that hold on to theirs leave some for the next.
func (room *room) fairShare() int64 { return max((room.limit-room.used.Load())/8, smallCall/2) }

// claim is one request's part of the room. It is not safe for concurrent use.
type claim struct {
	room *room
	held int64
}

type claimKey struct{}

func claimOf(ctx context.Context) *claim { return ctx.Value(claimKey{}).(*claim) }

func (room *room) admit(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// These fail only on a connection that is closed already.
		now, deadlines := time.Now(), http.NewResponseController(w)
		_ = deadlines.SetReadDeadline(now.Add(bodyTimeout))
		_ = deadlines.SetWriteDeadline(now.Add(callTimeout))

		c := &claim{room: room}
		defer func() { c.shrink(c.held) }()
		r = r.WithContext(context.WithValue(r.Context(), claimKey{}, c))
		chargeBody(r, c.grow)
		next.ServeHTTP(w, r)
	})
}

// grow is take for a single call, which always fits an empty room.
func (c *claim) grow(n int64) bool {
	if c.held == 0 {
		n += callOverhead
	}
	return c.take(min(n, maxBody-c.held))
}

// take adds n bytes, and reports whether there was room for them.
func (c *claim) take(n int64) bool {
	limit := c.room.limit
	if c.held+n <= smallCall {
		limit *= 2
	}
	if c.room.used.Add(n) > limit {
		c.room.used.Add(-n)
		return false
	}
	c.held += n
	return true
}

func (c *claim) shrink(n int64) {
	c.held -= n
	c.room.used.Add(-n)
}

// chargedBody fails unless charge finds room for the most that its bytes can expand to.
type chargedBody struct {
	io.ReadCloser
	inflation int64
	charge    func(n int64) bool
}

func chargeBody(r *http.Request, charge func(n int64) bool) {
	body := &chargedBody{r.Body, 1, charge}
	for _, header := range [...]string{"Content-Encoding", "Grpc-Encoding", "Connect-Content-Encoding"} {
		if r.Header.Get(header) == "gzip" {
			body.inflation = maxInflation
		}
	}
	r.Body = body
}

func (b *chargedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 && !b.charge(int64(n)*b.inflation) {
		return 0, connect.NewError(connect.CodeUnavailable, errFull)
	}
	return n, err
}

func noRoom(outcome catena.Outcome) error {
	return &catena.Error{Outcome: outcome, Reason: catena.ReasonOverloaded, Op: -1, Message: errFull.Error()}
}

func sizeOf(s catena.Snapshot) (size int64) {
	for _, v := range s.Values {
		size += int64(itemOverhead + len(v.Bytes))
	}
	for _, page := range s.Pages {
		for _, item := range page.Items {
			size += int64(itemOverhead + len(item.Key) + len(item.Bytes))
		}
	}
	return size
}

// jsonElements counts the commas outside strings.
func jsonElements(document []byte) (count int) {
	for i, quoted := 0, false; i < len(document); i++ {
		switch c := document[i]; {
		case c == '"':
			quoted = !quoted
		case c == '\\':
			i++
		case c == ',' && !quoted:
			count++
		}
	}
	return count
}
