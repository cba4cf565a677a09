package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/record"
)

const (
	// mostBacklog bounds the changes that wait for a target, and movePatience the wait for its answer. Past either the move is given up.
	mostBacklog  = 32 << 20
	movePatience = 10 * time.Second
	// mostReleased bounds the changes in a release, and its holds and decisions.
	mostReleased = 2 * wire.MaxValue
	// One piece is under way at a time. It has a page for each tripPerPage of its round trip, so that
	// a slow chain does not slow the move, and the wait behind a piece stays a small part of a commit.
	tripPerPage      = 8 * time.Millisecond
	mostPagesInPiece = record.FullEntry / usualMovePage
)

// sending is a move until its release.
//
// Invariant: each change in the backlog says what its row had when it was added. So once the scan has
// finished, the pieces and the backlog together make the range as the head has executed it.
type sending struct {
	// Message names the move. Its Count is what the target has confirmed.
	move.Message
	// withFeed says that the offer has told the target to keep a change feed.
	withFeed bool
	refusal  string
	// scan is nil until the target has taken the offer.
	scan *rangeScan
	// backlog is a list of pieces, of size bytes.
	backlog [][]byte
	size    int
	// awaited is the offer or the piece that has had no answer since askedAt.
	awaited *move.Message
	askedAt time.Duration
	repeat  repeat
	// closing says that the last piece was sent after the scan's end, and lastPiece is its size.
	closing   bool
	lastPiece int
	sent      int64
}

// BeginMove has a head hand a range over. It does nothing if that move is under way.
func (s *Shard) BeginMove(r cluster.HashRange, to cluster.ShardID) error {
	busy := s.MoveStatus().Sending
	switch {
	case busy != nil && busy.HashRange == r && busy.Shard == to:
		return nil
	case busy != nil:
		return fmt.Errorf("shard %d is handing %v to shard %d", s.ID, busy.HashRange, busy.Shard)
	case r.First > r.Last || to == s.ID || int(to) >= s.shardCount:
		return fmt.Errorf("shard %d knows no other shard %d that could take %v", s.ID, to, r)
	}
	if err := s.mover.checkSource(&s.applied, r); err != nil {
		return err
	}
	s.mover.sending, s.mover.abandoned, s.mover.stirred = &sending{Message: move.Message{To: to, HashRange: r}}, "", true
	return nil
}

// CancelMove gives up a move that has not come to its release.
func (s *Shard) CancelMove() { s.mover.abandon("it was cancelled") }

func (v *mover) abandon(why string) {
	if v.sending != nil {
		v.sending, v.abandoned = nil, why
	}
}

func (v *mover) checkSource(state *record.Meta, r cluster.HashRange) error {
	if access := v.shard.accessIn(state); access != cluster.Unrestricted {
		return restriction(access)
	}
	if v.shard.inDoubt(state) {
		return errInDoubt
	}
	if err := v.shard.RequireChecked(); err != nil {
		return err
	}
	parts := v.shard.ownersIn(state).RangesOf(v.shard.ID, r)
	for i, next := 0, r.First; i < len(parts) && parts[i].First == next; i++ {
		if next = parts[i].Last + 1; parts[i].Last == r.Last {
			return nil
		}
	}
	return fmt.Errorf("shard %d does not own all of %v", v.shard.ID, r)
}

// follow takes the changes of a record that the head has executed. Holds and decisions go with the release.
func (w *sending) follow(changes []record.Change) {
	if w.scan == nil || len(changes) == 0 || w.size > mostBacklog || !w.Has(cluster.HashOfBytes(changes[0].Key.Partition)) {
		return
	}
	for i := range changes {
		k := &changes[i].Key
		if c := (record.MovedChange{Space: k.Space, Partition: k.Partition, Name: k.Name, Value: changes[i].Value}); c.Value.Kind == record.DeletedPrefix {
			w.add(&record.MovedChange{Space: record.SpacePrefixes, Partition: k.Partition, Name: k.Name})
		} else if !record.IsPending(k.Space) {
			w.add(&c)
		}
	}
}

func (w *sending) add(c *record.MovedChange) {
	if len(w.backlog) == 0 || len(w.backlog[len(w.backlog)-1]) >= record.FullEntry {
		w.backlog = append(w.backlog, nil)
	}
	piece := &w.backlog[len(w.backlog)-1]
	before := len(*piece)
	*piece = c.Append(*piece)
	w.size += len(*piece) - before
}

// wantsPage reads one piece ahead of that which is on its way. w may be nil.
func (w *sending) wantsPage(size int) bool {
	return w != nil && w.scan != nil && (w.size < w.pagesInPiece()*size || w.awaited == nil || w.scan.page != nil)
}

func (w *sending) pagesInPiece() int {
	return min(max(int(w.repeat.trip/tripPerPage), 1), mostPagesInPiece)
}

// answered lets the best trip rise by a quarter each time. One late answer so counts for little, and one early answer not for long.
func (w *sending) answered(now time.Duration) {
	trip := now - w.askedAt
	w.awaited, w.refusal, w.repeat.trip = nil, "", min(trip, cmp.Or(w.repeat.trip+w.repeat.trip/4, trip))
}

func (x *moveExecution) hearAsSource(m *move.Message) {
	w, out := x.mover.sending, x.overlay.Meta.Moves.Out
	if w != nil && w.Nonce == m.Nonce && w.awaited != nil && w.scan == nil {
		switch m.Verb {
		case move.Refusal:
			w.refusal = string(m.Body)
		case move.Have:
			w.answered(x.now.Mono)
			w.Number, w.scan = m.Number, x.newScan([]cluster.HashRange{w.HashRange}, false)
		}
	}
	live := w != nil && w.IsAbout(m)
	switch {
	case m.Verb == move.Have && live:
		if w.awaited != nil && m.Count == w.Count+1 {
			w.Count, w.sent = m.Count, w.sent+int64(len(w.awaited.Body))
			w.answered(x.now.Mono)
		}
	case m.Verb == move.Have && out.IsAbout(m):
		x.mover.acquire.due = min(x.mover.acquire.due, x.now.Mono+time.Duration(len(out.Body))*repeatPerByte)
	case m.Verb == move.Have:
		x.post(m.Answer(move.Drop), true)
	case m.Verb == move.Refusal && live:
		w.refusal = string(m.Body)
	case m.Verb == move.Lacking && live:
		x.mover.abandon("the target has lost its copy")
	case m.Verb == move.Acquired && out.IsAbout(m), m.Verb == move.Lacking && out.IsAbout(m) && x.latestWord(out.HashRange) > out.Version:
		x.logMove(out.Answer(move.Acquired))
	case m.Verb == move.Lacking && out.IsAbout(m) && m.Query == x.mover.query && m.Query != 0:
		reclaim := out.Answer(move.Reclaim)
		reclaim.Version, reclaim.Pending = m.Version, out.Pending
		if x.reaches(&record.Move{Message: reclaim}) {
			x.logMove(reclaim)
			x.uncheck()
		}
	}
}

func (x *moveExecution) tendSending() {
	w, state := x.mover.sending, &x.overlay.Meta
	if w == nil {
		return
	}
	if w.Nonce == 0 {
		w.Nonce, w.withFeed = x.random()|1, state.Feed.On()
		offer := w.Message
		offer.Verb, offer.Version, offer.Body = move.Offer, state.Version, record.OfferFeed(&state.Feed)
		x.await(w, offer)
	}
	if err := x.checkSending(w); err != nil {
		x.mover.abandon(err.Error())
		return
	}
	if w.wantsPage(x.env.movePage()) {
		_ = record.EachMoved(x.mover.takePage(w.scan), func(c *record.MovedChange) {
			if !x.mover.isOutdated(c) {
				w.add(c)
			}
		})
	}
	switch {
	case w.awaited != nil:
	case w.closing && x.mover.mayChangeRanges() && x.tryRelease(w):
		return
	case w.scan.finished() || w.size >= x.env.movePage()/2:
		x.sendPiece(w)
	default:
		return
	}
	x.postIfDue(&w.repeat, *w.awaited)
}

func (x *moveExecution) checkSending(w *sending) error {
	switch {
	case w.size > mostBacklog:
		return fmt.Errorf("shard %d has not kept up with the range's writes", w.To)
	case w.awaited != nil && x.now.Mono-w.askedAt > movePatience && w.refusal != "":
		return errors.New(w.refusal)
	case w.awaited != nil && x.now.Mono-w.askedAt > movePatience:
		return fmt.Errorf("shard %d has not answered for %v", w.To, movePatience)
	case x.overlay.Meta.Feed.On() && !w.withFeed:
		return errors.New("the change feed was turned on")
	}
	return x.mover.checkSource(&x.overlay.Meta, w.HashRange)
}

func (x *moveExecution) await(w *sending, m move.Message) {
	w.awaited, w.askedAt, w.repeat = &m, x.now.Mono, repeat{trip: w.repeat.trip}
}

func (x *moveExecution) sendPiece(w *sending) {
	piece := w.Message
	if piece.Verb = move.Piece; len(w.backlog) > 0 {
		piece.Body = w.backlog[0]
		w.backlog, w.size = slices.Delete(w.backlog, 0, 1), w.size-len(piece.Body)
	}
	// A release that has just been put off is tried again after a pause.
	idle := w.closing && len(piece.Body) == 0
	if x.await(w, piece); idle {
		w.repeat.due = x.now.Mono + firstRepeat
	}
	w.closing, w.lastPiece = w.scan.finished(), len(piece.Body)
}

// tryRelease follows an answer of the target, which is so known to be up. It waits while each piece still halves the backlog.
func (x *moveExecution) tryRelease(w *sending) bool {
	pending := x.crossHead().Within(w.HashRange)
	shrinking := w.size > x.env.movePage() && (2*w.size < w.lastPiece || len(w.backlog) > 1)
	if shrinking || w.size+pending.Size() > mostReleased || x.now.Shortage.State >= cluster.DiskExhausted {
		return false
	}
	release := w.Message
	release.Verb, release.From = move.Release, x.ID
	x.overlay.Meta.Carried().PutIn(&release)
	release.Body, release.Pending = bytes.Join(w.backlog, nil), pending.Append(nil)
	x.mover.sending, x.mover.acquire = nil, repeat{trip: w.repeat.trip}
	x.logMove(release)
	return true
}

func (x *moveExecution) tendDeparture() {
	out := x.overlay.Meta.Moves.Out
	if out == nil {
		return
	}
	if x.mover.query == 0 {
		x.mover.query = x.random() | 1
	}
	acquire := *out
	acquire.Query = x.mover.query
	x.postIfDue(&x.mover.acquire, acquire)
}
