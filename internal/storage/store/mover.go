package store

import (
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// This file has what a head does for any move (see package move). movesource.go and movetarget.go have the two sides, and
// movesurvey.go the check after a loss. Moves make entries of their own, so calls pay only a look at mover.sending.

var errInDoubt = fmt.Errorf("the shard has yet to compare its ranges with the other shards': %w", errBusy)

// mover is what a head knows of moves beside its meta. It ends with the head.
type mover struct {
	shard   *Shard
	sending *sending
	// abandoned is why the last move was given up.
	abandoned string
	// offered waits for the service to record the spell.
	offered *move.Message
	// decidedAt is the last entry with a step that is not one of an erasure.
	decidedAt cluster.Seq
	// erasure is a scan of the oldest ranges of the litter. erasedAt is its last entry.
	erasure  *rangeScan
	erasedAt cluster.Seq
	// metKeptRow says that the oldest range of the litter has a row, and is not erasable.
	metKeptRow bool

	survey *move.Survey
	// adopt is an operator's word to open the ranges that the shard has lost.
	adopt bool
	// query is in each Acquire, unless it is zero. It changes whenever the target may have lost entries.
	query uint64

	have, acquire, ask repeat
	// stirred says that there may be work for which no message or page will come.
	stirred bool
	letters []move.Letter
}

// repeat says when a message that has had no answer is to be sent again. The zero value is due.
type repeat struct {
	due, pause time.Duration
	// trip is how long an answer takes at best, or zero if that is not known.
	trip time.Duration
}

const (
	// The pause between repeats doubles from several commits to about a failover. Large messages wait longer, and so take at most 4 MB/s.
	firstRepeat, slowestRepeat = 100 * time.Millisecond, 400 * time.Millisecond
	repeatPerByte              = 250 * time.Nanosecond
)

// Configure takes the newest configuration of the shard, before the replica acts on it.
func (s *Shard) Configure(c *cluster.Config) {
	if c.Doubt != s.doubt {
		s.mover.survey = nil
	}
	s.doubt, s.shardCount, s.lostIn, s.forkedIn, s.mover.stirred = c.Doubt, c.Count, c.LostIn, c.ForkedIn, true
	s.forfeitsSeen = c.ForfeitsSeen
	if s.spellKnown, s.recordedSpell = c.Spell.Moving(), 0; c.SpellIn == c.Epoch {
		s.recordedSpell = c.Spell
	}
}

// inDoubt reports whether the state may own a range that a lost entry has given away.
func (s *Shard) inDoubt(state *record.Meta) bool {
	return s.doubt != 0 && s.doubt != state.Moves.Surveyed
}

// InDoubt reports whether the shard serves nothing until it has made a survey, as of the last entry applied.
func (s *Shard) InDoubt() bool { return s.inDoubt(&s.applied) }

// Moving reports whether ExecuteMove has work even if it is given no message. tick says that time-outs are to be looked at.
func (s *Shard) Moving(tick bool) bool {
	v := &s.mover
	if s.usable() && (v.stirred || tick) && s.applied.LacksLoss(s.lostIn) {
		return true
	} else if s.shardCount == 0 || !s.usable() {
		return false
	}
	return v.stirred || tick && (v.sending != nil || v.adopt || !s.applied.Moves.Idle() || s.inDoubt(&s.applied)) ||
		v.sending.wantsPage(s.env.movePage()) && s.mover.scanIsDue(v.sending.scan) || v.erasure != nil && v.erasedAt <= s.applied.Position.Seq && s.mover.scanIsDue(v.erasure)
}

// moveExecution makes the entry of ExecuteMove.
type moveExecution struct{ execution }

// ExecuteMove is Execute for moves. now.Heard has their messages.
func (s *Shard) ExecuteMove(now Now) (p Proposal) {
	s.mover.stirred = false
	if !s.usable() {
		return p
	}
	x := moveExecution{execution{Shard: s, scratch: takeScratch(), now: now}}
	defer x.release()
	x.begin()
	if x.noteLoss() {
		// An idle shard logs it too, before any range can leave. The entry has no issuer, since a refill may follow.
		s.mover.stirred = true
		return x.finish()
	} else if s.shardCount == 0 {
		return p
	}
	heard := x.decodeMoves()
	x.resumeVersions()
	for i := range heard {
		x.hearMove(&heard[i])
	}
	if x.tendSurvey(); x.mayMove() {
		x.tendSending()
		x.tendDeparture()
		x.tendArrival()
		x.tendErasure()
	} else {
		x.mover.abandon("the shard is closed")
		s.mover.erasure = nil
	}
	if x.payload != nil || len(s.mover.letters) > 0 {
		p = x.finishWithLetters()
	}
	return p
}

// decodeMoves comes before the entry's first record, since messages may raise its time.
func (x *moveExecution) decodeMoves() (heard []record.Move) {
	for _, encoded := range x.now.Heard {
		var m record.Move
		if m.Parse(encoded) == nil && m.To == x.ID && m.From != x.ID {
			heard, x.header.Time = append(heard, m), max(x.header.Time, ids.Millis(m.Time))
			x.expected += len(encoded)
		}
	}
	return heard
}

// mayMove holds back a move that a rebuild has forgotten or a loss has brought back, until the service knows of it.
func (x *moveExecution) mayMove() bool {
	state := &x.overlay.Meta
	known := x.spellKnown || state.Moves.In == nil && state.Moves.Out == nil
	return known && !x.inDoubt(state) && !x.accessIn(state).LacksRestore()
}

func (x *moveExecution) hearMove(m *record.Move) {
	switch {
	case m.Verb == move.Ask:
		x.hearAsk(&m.Message)
	case m.Verb == move.Table:
		x.hearTable(&m.Message)
	case x.mayMove():
		x.hearAsSource(&m.Message)
		x.hearAsTarget(m)
	}
}

// post sends a message once the entry has committed.
func (x *moveExecution) post(m move.Message, repeated bool) {
	m.From, m.Time, m.Doubt, m.Base = x.ID, int64(x.header.Time), x.doubt, x.overlay.Meta.Base()
	x.mover.letters = append(x.mover.letters, move.Letter{To: m.To, Body: m.Append(nil), Repeated: repeated})
}

// forward is the only way of a message while the maps name the former owner, which lasts for as long as the service
// is away. It does so once, so that none goes to and fro while a range has no owner.
func (x *callExecution) forward(m *cross.Message, to cluster.ShardID) {
	if !m.Forwarded && x.shardCount > 0 {
		m.Forwarded = true
		x.mover.letters = append(x.mover.letters, move.Letter{To: to, Body: m.Append(nil), Repeated: m.Repeated})
	}
}

// finishWithLetters is finish for an entry that may have some.
func (x *execution) finishWithLetters() Proposal {
	p := x.finish()
	p.Letters, x.mover.letters = x.mover.letters, nil
	return p
}

// postIfDue sends messages that belong together, and plans their repeat.
func (x *moveExecution) postIfDue(r *repeat, messages ...move.Message) {
	if x.now.Mono < r.due {
		return
	}
	size := 0
	for _, m := range messages {
		x.post(m, r.pause > 0)
		size += len(m.Body) + len(m.Pending)
	}
	r.pause = min(max(2*r.pause, firstRepeat), slowestRepeat)
	r.due = x.now.Mono + max(r.pause, min(3*r.trip, movePatience/4)) + time.Duration(size)*repeatPerByte
}

// reachSlack is room for what a source issues during a move, so that only the offer has to wait.
const reachSlack = 1 << 30

// reaches reports whether a step that raises the versions may be logged. If not, it may be once this entry has committed.
// A later head that lacks the step could otherwise not tell which versions this one has issued behind it.
func (x *moveExecution) reaches(step *record.Move) bool {
	needed := max(step.Floor(), step.Highest)
	if needed <= max(x.nextVersion(), x.applied.Moves.Reach) {
		return true
	}
	if needed > x.overlay.Meta.Moves.Reach {
		x.logMove(move.Message{Verb: move.Reach, Version: needed + step.Scatter() + reachSlack, Base: step.Base})
	}
	return false
}

func (x *moveExecution) logMove(m move.Message) {
	if m.Verb != move.Erase && m.Verb != move.Erased {
		x.mover.decidedAt = x.now.At.Seq
	}
	switch x.log(&record.Move{Message: m}); m.Verb {
	case move.Release, move.Yield:
		x.crossHead().Release(m.HashRange)
	case move.Acquire, move.Reclaim:
		x.overlay.lastLoad = x.now.At.Seq
	}
}

func (x *moveExecution) owners() cluster.Owners { return x.ownersIn(&x.overlay.Meta) }

// latestWord returns the highest Since that the shard's table has in a range.
func (x *moveExecution) latestWord(r cluster.HashRange) (since wire.Version) {
	for _, o := range x.overlay.Meta.Ranges {
		if o.Overlaps(r) {
			since = max(since, wire.Version(o.Since))
		}
	}
	return since
}

// isLitter reports whether the rows that the shard has of another's partition will never be its own. A move brings them anew.
func (x *callExecution) isLitter(partition []byte) bool {
	h, state := cluster.HashOfBytes(partition), &x.overlay.Meta.Moves
	return x.shardCount > 0 && (state.In == nil || !state.In.Has(h)) && (state.Out == nil || !state.Out.Has(h))
}

// tendErasure has one page under way at a time, so that a trade never waits in the chain behind more.
// In a range that is not erasable it goes on until it meets a row, so an empty one needs no operator.
func (x *moveExecution) tendErasure() {
	v, all, litter := &x.mover, x.overlay.Meta.Moves.Litter, x.erasable(&x.overlay.Meta)
	erasable := len(litter)
	if v.metKeptRow = v.metKeptRow && erasable == 0; erasable == 0 && !v.metKeptRow {
		litter = all[:min(len(all), 1)]
	}
	if len(litter) == 0 || x.now.Shortage.State >= cluster.DiskExhausted {
		v.erasure = nil
		return
	}
	if v.erasure == nil {
		v.erasure = x.newScan(slices.Clone(litter), true)
	}
	if v.erasedAt > x.applied.Position.Seq {
		return
	}
	if changes := x.mover.takePage(v.erasure); len(changes) > 0 {
		if len(v.erasure.ranges) > erasable {
			v.metKeptRow, v.erasure = len(v.erasure.ranges) == 1, nil
			return
		}
		x.logMove(move.Message{Verb: move.Erase, Body: changes})
		v.erasedAt = x.now.At.Seq
	}
	if v.erasure.finished() {
		x.logMove(move.Message{Verb: move.Erased, Count: uint64(len(v.erasure.ranges)), Query: uint64(x.now.At.Seq)})
		v.erasure = nil
	}
}
