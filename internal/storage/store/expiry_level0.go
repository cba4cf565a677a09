package store

import (
	"cmp"
	"errors"
	"time"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/txn"
)

// stateFor returns what a read runs on.
func stateFor(v *view) txn.State {
	if v.call.FromOldClient {
		return withoutDeadlines{v}
	}
	return v
}

// withoutDeadlines is for the Go client of release 0.5.0, which can neither decode a deadline nor take a read to the head.
// So a read of it that meets an overdue key waits for the sweep.
type withoutDeadlines struct{ *view }

var errUnswept = errors.New("the call waits for the sweep")

func (w withoutDeadlines) Get(name []byte, content bool, value *wire.Value) error {
	err := w.lookUp(name, content, value)
	if err == nil && value.Deadline != 0 && w.isOverdue(value) {
		return errUnswept
	}
	value.Deadline = 0
	return err
}

func (w withoutDeadlines) Scan(start, end []byte, reverse bool, contents int64, visit func([]byte, *wire.Value) bool) error {
	err := w.view.Scan(start, end, reverse, contents, func(name []byte, value *wire.Value) bool {
		w.call.firstHidden, value.Deadline = w.call.firstHidden.Earlier(value.Deadline), 0
		return visit(name, value)
	})
	if errors.Is(err, errDue) {
		return errUnswept
	}
	return err
}

// Remember has the deadline that the executor has not seen, since other clients' guards use the digest too.
func (w withoutDeadlines) Remember(guard *wire.Op, keys int, _ wire.Deadline) {
	w.view.Remember(guard, keys, w.call.firstHidden)
}

// dueForOldClient makes no read wait while nothing expires, which may last. A sweep that is behind logs expiries without a pause.
func (s *Shard) dueForOldClient() wire.Deadline {
	const longestPause = 5 * time.Second
	if time.Since(s.expiries.lastAt) > longestPause {
		return nothingDue
	}
	return cmp.Or(s.expiries.present, wire.Deadline(s.clock))
}

// awaitSweep parks a call for a while, with no latch and no memory. It then starts afresh.
func (s *Shard) awaitSweep(call *Call, r *request) {
	if call.long != nil {
		s.endLatch(call.long)
	}
	call.Lease().Release()
	call.long = nil
	parked := s.keep(call, r, newFetch(nil, 0))
	time.AfterFunc(retryKeptAfter, func() { s.handBack([]Call{parked}, true) })
}
