package txn

import (
	"errors"

	"example.com/catena/internal/base/protocol/wire"
)

// Timer is a State whose keys can expire.
type Timer interface {
	// Now returns the moment from which the call's lifetimes count, or why it can set no deadline now.
	Now() (wire.Deadline, error)
}

// deadline returns the one that an operation asks for.
func (e *Executor) deadline(op *wire.Op) (wire.Deadline, error) {
	timer, ok := e.state.(Timer)
	if !ok {
		return 0, errors.New("keys cannot expire here")
	}
	now, err := timer.Now()
	if op.Code == wire.OpExpireAt {
		return wire.Deadline(op.N), err
	}
	return min(now+wire.Deadline(op.N), wire.MaxDeadline), err
}

// writeWithDeadline runs an operation that sets a deadline.
func (e *Executor) writeWithDeadline(op *wire.Op) (wire.Reason, error) {
	deadline, err := e.deadline(op)
	if err != nil {
		return wire.ReasonNone, err
	}
	source := Write{Value: wire.Value{Kind: wire.Bytes, Bytes: op.Value}}
	if op.Code != wire.OpPutFor {
		if source, err = e.source(op.Key); err != nil || source.Value.Kind == wire.Missing {
			return wire.ReasonMissing, err
		}
	}
	source.Value.Deadline = deadline
	e.copyTo(op.Key, &source)
	return wire.ReasonNone, nil
}
