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
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/catena"
)

const (
	// A request's body must arrive in bodyTimeout, and its answer must have left in callTimeout.
	bodyTimeout = 30 * time.Second
	callTimeout = 2 * time.Minute

	// callOverhead stands for a call's memory beside its bodies.
	callOverhead = 2 << 10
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

// claim is one call's share of the room, and its request's body.
type claim struct {
	io.ReadCloser
	room      *room
	inflation int64
	held      int64
}

type claimKey struct{}

func claimOf(ctx context.Context) *claim { return ctx.Value(claimKey{}).(*claim) }

func (room *room) admit(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// These fail only on a connection that is closed already.
		now, deadlines := time.Now(), http.NewResponseController(w)
		_ = deadlines.SetReadDeadline(now.Add(bodyTimeout))
		_ = deadlines.SetWriteDeadline(now.Add(callTimeout))

		c := &claim{ReadCloser: r.Body, room: room, inflation: 1}
		if r.Header.Get("Content-Encoding") == "gzip" || r.Header.Get("Grpc-Encoding") == "gzip" {
			c.inflation = maxInflation
		}
		defer func() { room.used.Add(-c.held) }()
		r = r.WithContext(context.WithValue(r.Context(), claimKey{}, c))
		r.Body = c
		next.ServeHTTP(w, r)
	})
}

// grow takes n more bytes, and reports whether there was room for them.
func (c *claim) grow(n int64) bool {
	if c.held == 0 {
		n += callOverhead
	}
	n = min(n, maxBody-c.held)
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

func (c *claim) Read(p []byte) (int, error) {
	n, err := c.ReadCloser.Read(p)
	if n > 0 && !c.grow(int64(n)*c.inflation) {
		return 0, connect.NewError(connect.CodeUnavailable, errFull)
	}
	return n, err
}

func sizeOf(s catena.Snapshot) (size int64) {
	for _, v := range s.Values {
		size += int64(len(v.Bytes))
	}
	for _, page := range s.Pages {
		for _, item := range page.Items {
			size += int64(len(item.Key) + len(item.Bytes))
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

// protoCodec replaces connect's, to count a request's fields before it decodes
// them. The schema's requests repeat fields only at the top.
type protoCodec struct{}

func (protoCodec) Name() string                  { return "proto" }
func (protoCodec) Marshal(m any) ([]byte, error) { return proto.Marshal(m.(proto.Message)) }

func (protoCodec) Unmarshal(data []byte, m any) error {
	for rest, count := data, 0; len(rest) > 0; count++ {
		_, _, n := protowire.ConsumeField(rest)
		if n < 0 {
			return protowire.ParseError(n)
		}
		if rest = rest[n:]; count > maxElements {
			return errTooManyElements
		}
	}
	return proto.Unmarshal(data, m.(proto.Message))
}
