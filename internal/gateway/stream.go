package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"example.com/catena/api"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/wake"
)

const (
	// answersTarget is the cost at which a message of answers is cut, which makes about 1 MiB. Most gRPC libraries
	// accept 4 MiB. A stream takes no calls while that much waits for its caller.
	answersTarget = copies << 20
	// idleTimeout frees the connection of a caller that sends no more.
	idleTimeout = 10 * time.Minute
)

var errStopping = connect.NewError(connect.CodeUnavailable, errors.New("the node is stopping; the calls without an answer were not made"))

// streams admits the requests for Stream, as admit does the others.
type streams struct {
	service service
	memory  *ledger.Ledger
	next    http.Handler
	// patience is how long a message may take to arrive once it has begun, or to leave.
	patience time.Duration
	serving  *transport.Serving
}

func newStreams(s service, memory *ledger.Ledger) *streams {
	all := &streams{service: s, memory: memory, patience: bodyTimeout, serving: transport.NewServing()}
	all.next = inflating(func(more ...connect.HandlerOption) http.Handler {
		return connect.NewBidiStreamHandler(api.CatenaStreamProcedure, serveStream, append(more, options)...)
	})
	return all
}

// stream is an exchange whose calls keep coming. When it holds its share of memory it
// stops reading, so HTTP/2's flow control holds back a caller that floods it or takes no answers.
type stream struct {
	*exchange
	all *streams
	// freed is raised when answers have left.
	freed wake.Flag
	// receiving and sending run out when a message takes too long.
	receiving, sending *time.Timer

	// arriving is the charge for the message that is being received. The exchange's mutex guards it.
	arriving int
	// behindOverdraft says that the claim overdraws for earlier messages, which are beyond its share. This one needs room of its own.
	behindOverdraft bool
}

type streamKey struct{}

func (all *streams) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	release, ok := transport.HoldBack(r)
	if !ok {
		_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnavailable, errFull)) // the caller may have gone
		return
	}
	defer release()
	all.serving.Watch(r)
	c := newClaim(all.memory, w, r)
	s := &stream{exchange: newExchange(all.service, c), all: all, freed: wake.New()}
	// Setting a deadline for each message instead would cost more than a small message.
	s.receiving, s.sending = stoppedTimer(c.cutReads), stoppedTimer(c.cutWrites)
	defer s.release()
	// The timers take the place of the server's deadlines.
	_, _ = c.deadlines.SetReadDeadline(time.Time{}), c.deadlines.SetWriteDeadline(time.Time{})
	defer context.AfterFunc(all.serving, c.cutReads)()
	c.paced, c.charge = true, s.charge
	all.next.ServeHTTP(c.meter(w, r.WithContext(context.WithValue(r.Context(), streamKey{}, s))))
}

func stoppedTimer(f func()) *time.Timer {
	t := time.AfterFunc(time.Hour, f)
	t.Stop()
	return t
}

func (s *stream) release() {
	s.receiving.Stop()
	s.sending.Stop()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.claim.release()
}

// serveStream answers every call that it has made before it returns, whatever ends the stream.
func serveStream(ctx context.Context, conn *connect.BidiStream[batch, api.Answers]) error {
	s := ctx.Value(streamKey{}).(*stream)
	ctx, abandon := context.WithCancel(ctx)
	defer abandon()
	sent := make(chan error, 1)
	go func() { sent <- s.sendAll(conn.Send, abandon) }()
	err := s.receiveAll(ctx, conn.Receive)
	s.close()
	if failure := <-sent; failure != nil {
		return failure
	}
	// What ends the stream is sent too, and the caller may not take that either.
	s.sending.Reset(s.all.patience)
	return err
}

func (s *stream) receiveAll(ctx context.Context, receive func() (*batch, error)) error {
	for ctx.Err() == nil {
		for !s.mayReceive() {
			s.awaitChange()
		}
		s.receiving.Reset(idleTimeout)
		b, err := receive()
		s.receiving.Stop()
		switch {
		case s.all.serving.Err() != nil:
			return errStopping
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case !s.admit(b):
			return connect.NewError(connect.CodeUnavailable, errFull)
		}
		s.start(ctx, b)
	}
	return ctx.Err()
}

func (s *stream) mayReceive() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Calls that wait for a stalled shard do not count, or they would hold up all others.
	held, share := s.claim.held(), s.claim.share()
	s.behindOverdraft = held >= share && s.claim.large.Overdraws()
	return s.unsent < answersTarget && (held < share || held-s.waiting.stalled() < share)
}

// awaitChange returns when answers have left, or calls may have become stalled.
func (s *stream) awaitChange() {
	select {
	case <-s.freed:
	case <-time.After(stalledAfter / 4):
		s.mu.Lock()
		defer s.mu.Unlock()
		s.waiting.findHeld()
	}
}

// charge reserves memory for bytes of the message that is arriving.
func (s *stream) charge(n int) (total int, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.arriving == 0 && n > 0 {
		s.receiving.Reset(s.all.patience)
	}
	total = min(s.arriving+n, copies*maxBody)
	return total, s.chargeLocked(total)
}

// admit turns the charge for a message into the cost of its calls.
func (s *stream) admit(b *batch) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.chargeLocked(b.cost) {
		return false
	}
	s.arriving, s.claim.waited = 0, 0
	return true
}

// chargeLocked makes arriving the total. If there is no room, it waits, first for the stream's own calls on shards that answer.
func (s *stream) chargeLocked(total int) bool {
	if total <= s.arriving {
		s.claim.set(s.claim.held() - s.arriving + total)
	} else if !s.growLocked(total) {
		return false
	}
	s.arriving = total
	return true
}

func (s *stream) growLocked(total int) bool {
	for c := s.claim; ; {
		earlier := c.held() - s.arriving
		switch s.behindOverdraft = s.behindOverdraft && c.large.Overdraws(); {
		case !s.behindOverdraft && c.reserve(earlier+total):
			return true
		case earlier == 0:
			return c.await(c.request, total)
		case s.behindOverdraft || earlier <= s.waiting.stalled():
			return s.awaitApartLocked(total)
		}
		s.mu.Unlock()
		s.awaitChange()
		s.mu.Lock()
	}
}

// awaitApartLocked finds room for the message as if the stream had no calls, and lets those end meanwhile.
func (s *stream) awaitApartLocked(total int) bool {
	c, lease := s.claim, s.claim.memory.GatewayLarge.Lease()
	s.mu.Unlock()
	granted := c.awaitForMessage(c.request, &lease, total)
	if s.mu.Lock(); !granted {
		return false
	}
	// Both have the bytes that have arrived. The one that overdraws keeps them, or it would pay its overdraft back with them.
	if lease.Overdraws() {
		c.set(c.held() - s.arriving)
		s.behindOverdraft = false
	} else {
		lease.Set(total - s.arriving)
	}
	c.take(&lease)
	return true
}

// sendAll sends whatever gathered during its last send. After a failure it
// abandons the calls in progress, and drops their answers.
func (s *stream) sendAll(send func(*api.Answers) error, abandon func()) (err error) {
	var message api.Answers
	for taken := s.await(nil); len(taken) > 0; taken = s.await(taken) {
		var cost int
		for i, a := range taken {
			message.Answers, cost = append(message.Answers, a.Answer), cost+a.cost
			if i+1 < len(taken) && cost+taken[i+1].cost <= answersTarget {
				continue
			}
			if err == nil {
				s.sending.Reset(s.all.patience)
				err = send(&message)
				s.sending.Stop()
			}
			if err != nil {
				abandon()
			}
			s.free(cost)
			clear(message.Answers)
			message.Answers, cost = message.Answers[:0], 0
		}
	}
	return err
}

func (s *stream) free(cost int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsent -= cost
	s.claim.set(s.claim.held() - cost)
	s.freed.Raise()
}
