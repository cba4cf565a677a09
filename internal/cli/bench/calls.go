package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"example.com/catena"
)

// The sizes of saved games are spread evenly on a logarithmic scale.
const (
	smallestSave = 1 << 10
	largestSave  = 1 << 20
)

// slot holds one call at a time. It belongs to its worker, except from the
// moment that the call is sent until it is handed back.
type slot struct {
	worker *worker
	kind   kind
	// trade is the call itself. Of the other kinds it holds only the realm, and the player as buyer.
	trade trade
	// previous is the last trade that was applied from this slot.
	previous appliedTrade
	// In Kestrel's shape a read has floors, a save a stamp, and a login its place in the ring.
	floors floors
	stamp  stamp
	login  login
	// inWave says that the call was sent during a wave of saves.
	inWave bool

	// intended is since the phase started.
	intended time.Duration
	ending

	// The callbacks are bound once, so that a call allocates nothing.
	onResult           func(catena.Result, error)
	onSnapshot, onGold func(catena.Snapshot, error)
}

// ending is how a call has ended. It reaches the slot through the
// worker's list, so that the client's goroutines need not wait for the slot's memory.
type ending struct {
	// ended is since the phase started.
	ended   time.Duration
	err     error
	version catena.Version
	// counters has the first count of a write's counters. It has one to spare, so that too many show.
	counters [5]int64
	count    uint8
	replay   bool
	// found is the kind of a get's value, whose counter is the first.
	found catena.Kind
}

func newSlot(w *worker) *slot {
	s := &slot{worker: w}
	s.onResult = func(result catena.Result, err error) { w.committed(s, result, err) }
	s.onGold = func(snapshot catena.Snapshot, err error) { w.gotGold(s, snapshot, err) }
	s.onSnapshot = s.read
	return s
}

// draw chooses the slot's next call.
func (s *slot) draw(intended time.Duration) {
	w := s.worker
	s.intended, s.kind, s.inWave = intended, kind(w.kinds.draw(w.random.Uint64())), w.phase.inWave.Load()
	realm := w.picker.realm(w.random, intended)
	switch {
	case s.kind == kindRetry && s.previous.version != 0:
		s.trade = s.previous.trade
	case s.kind.isTrade():
		if s.kind, s.trade = kindTrade, w.picker.trade(w.random, realm); s.trade.spans() {
			s.kind = kindCross
		} else if w.ledger.itemKeys != nil {
			w.ledger.itemKeys.plan(&s.trade)
		}
	case w.config.Kestrel != nil:
		s.drawKestrel(realm)
	default:
		s.trade = trade{realm: realm, buyer: w.picker.player(w.random)}
	}
}

// send starts the call. If it returns an error, nothing was sent. Otherwise the
// slot is handed back when the call ends, which a blocking one has already.
func (s *slot) send() error {
	w, t := s.worker, &s.trade
	if w.config.Kestrel != nil && !s.kind.isTrade() {
		return s.sendKestrel()
	}
	switch s.kind {
	case kindRead:
		w.query.Reset(w.Partition(t.realm))
		for i := range w.config.Gets {
			w.query.Get(w.world.keys[(t.buyer+i)%w.config.Players][goldField])
		}
		return s.sendQuery(&w.query, s.onSnapshot)
	case kindScan:
		return s.sendQuery(w.query.Reset(w.Partition(t.realm)).Scan(w.world.inventory(t.buyer), 0), s.onSnapshot)
	case kindSave:
		size := int(smallestSave * math.Pow(largestSave/smallestSave, w.random.Float64()))
		start := w.random.IntN(len(w.blob) - size + 1)
		return s.sendTxn(w.txn.Reset(w.Partition(t.realm)).Put(saveKey(t.buyer), w.blob[start:start+size]))
	case kindDelete:
		return s.sendTxn(w.txn.Reset(w.Partition(t.realm)).Delete(saveKey(t.buyer)))
	}
	if w.config.Via.batches() {
		t.id = cmp.Or(t.id, catena.NewExpiringID())
		w.outgoing = append(w.outgoing, s)
		return nil
	}
	if w.config.Via != ViaAsync {
		s.committed(w.commit(w.phase.calls, t))
		return nil
	}
	err := s.sendTxn(w.build(t))
	t.id = w.txn.ID()
	return err
}

func saveKey(player int) string { return "save/" + strconv.Itoa(player) }

func (s *slot) sendTxn(t *catena.Txn) error {
	w := s.worker
	if w.config.Via == ViaAsync || s.kind == kindWave {
		return w.nextClient().CommitAsync(w.phase.calls, t, s.onResult)
	}
	s.committed(w.nextClient().Commit(w.phase.calls, t))
	return nil
}

func (s *slot) sendQuery(q *catena.Query, done func(catena.Snapshot, error)) error {
	w := s.worker
	if w.config.Via == ViaAsync {
		return w.nextClient().ReadAsync(w.phase.calls, q, done)
	}
	done(w.nextClient().Read(w.phase.calls, q))
	return nil
}

func (s *slot) committed(result catena.Result, err error) { s.worker.committed(s, result, err) }

func (w *worker) committed(s *slot, result catena.Result, err error) {
	e := ending{err: err, version: result.Version, replay: result.Replay}
	e.count = uint8(copy(e.counters[:], result.Counters))
	w.handBack(s, &e)
}

func (s *slot) read(snapshot catena.Snapshot, err error) {
	if err == nil {
		if wrong := s.checkSnapshot(&snapshot); wrong != nil {
			s.worker.noteFlaw(fmt.Errorf("in %s, %w", s.worker.Partition(s.trade.realm), wrong))
		}
	}
	s.worker.handBack(s, &ending{err: err})
}

// checkSnapshot, without a witness, knows the exact balances only in a phase without trades.
func (s *slot) checkSnapshot(snapshot *catena.Snapshot) error {
	w := s.worker
	if w.config.Kestrel != nil {
		return s.checkLogin(snapshot)
	}
	if s.kind == kindScan {
		if found := len(snapshot.Pages[0].Items); found != fields {
			return fmt.Errorf("a scan of player %d found %d keys instead of %d", s.trade.buyer, found, fields)
		}
		return nil
	}
	for i := range snapshot.Values {
		v, player := &snapshot.Values[i], (s.trade.buyer+i)%w.config.Players
		if v.Kind != catena.Counter || v.Counter < 0 {
			return fmt.Errorf("a get of %s found no balance: %+v", w.world.keys[player][goldField], *v)
		}
		if w.phase.trading {
			continue
		}
		if want := w.ledger.balance(s.trade.realm, player, goldField); v.Counter != want {
			return fmt.Errorf("a get of %s found %d, but the acknowledged trades leave %d", w.world.keys[player][goldField], v.Counter, want)
		}
	}
	return nil
}

// expect prefetches what conclude needs.
func (s *slot) expect() {
	if s.kind.isNewTrade() {
		s.worker.ledger.expect(&s.trade)
	}
	if s.worker.config.Kestrel != nil {
		s.expectKestrel()
	}
}

// conclude draws the consequences of a call that has ended, and returns its outcome.
func (s *slot) conclude() catena.Outcome {
	w, outcome := s.worker, catena.OutcomeOf(s.err)
	if w.config.Kestrel != nil {
		if err := s.concludeKestrel(outcome); err != nil {
			w.noteFlaw(fmt.Errorf("in %s, %w", w.Partition(s.trade.realm), err))
		}
	}
	switch {
	case s.kind == kindRetry:
		if err := s.previous.checkReplay(catena.Result{Version: s.version, Replay: s.replay}, s.err); err != nil {
			w.noteFlaw(err)
		}
	case !s.kind.isNewTrade():
	case outcome == catena.Applied:
		w.ledger.enter(&s.trade)
		s.previous = appliedTrade{s.trade, s.version}
	case outcome == catena.Unknown, outcome == catena.TooOld:
		w.doubts.add(s.trade)
	case outcome == catena.Refused && !isShortage(s.err):
		w.noteFlaw(fmt.Errorf("the trade %v had no cause to be refused: %w", s.trade.id, s.err))
	}
	return outcome
}

func isShortage(err error) bool {
	if e, ok := errors.AsType[*catena.Error](err); ok {
		return e.Reason == catena.ReasonBelowFloor
	}
	return errors.Is(err, errCannotTrade)
}
