package replica

import (
	"context"
	"errors"
	"fmt"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

var errDeposed = errors.New("the node stopped being the head before the entry committed")

// asHead runs task in a step of a shard that this node leads, once the log has room for
// an entry. It waits until the task, or something that it set up, calls done.
func (s *Set) asHead(ctx context.Context, shard cluster.ShardID, task func(r *replica, done func(error))) error {
	return s.asHeadWhen(ctx, shard, (*replica).whenLogHasRoom, task)
}

// asHeadWhen is asHead in the step that when chooses.
func (s *Set) asHeadWhen(ctx context.Context, shard cluster.ShardID, when func(*replica, context.Context, func()), task func(r *replica, done func(error))) error {
	notHead := fmt.Errorf("node %q is not the head of shard %d now", s.Self.Node, shard)
	r := s.all()[shard]
	if r == nil {
		return notHead
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.ctx, func() { cancel(errors.New("the node is stopping")) })()
	var result error
	ended := make(chan struct{})
	done := func(err error) {
		result = err
		close(ended)
	}
	when(r, ctx, func() {
		if r.chain == nil || r.erase || !r.chain.Leading() {
			done(notHead)
			return
		}
		task(r, done)
	})
	s.Scheduler.Receive(ctx, ended)
	select {
	case <-ended:
		return result
	default:
		return context.Cause(ctx)
	}
}

func atOnce(r *replica, _ context.Context, task func()) { r.inbox.do(task) }

// CheckHead returns an error unless this node leads the shard.
func (s *Set) CheckHead(shard cluster.ShardID) error {
	return s.asHeadWhen(context.Background(), shard, atOnce, func(_ *replica, done func(error)) { done(nil) })
}

// proposeRecord has a leading head log an entry of one record, or an empty one if that is nil. It calls then with nil when
// the entry is the last one applied, or with an error if the store refuses the record or the replica steps down first.
// The log must have room, unless the entries are tiny and as few as the epochs.
func (r *replica) proposeRecord(rec record.Record, then func(error)) {
	shortage, _ := r.headLimits()
	entry, err := r.store.ExecuteRecord(rec, r.beginEntry(shortage))
	if err != nil {
		then(err)
		return
	}
	r.logProposal(entry, proposal{then: then})
}

// Committed is a shard's state just after an entry.
type Committed struct {
	At     cluster.Position
	Origin record.Origin
	Ranges cluster.RangeTable
	Locks  record.Locks
	// Checked is store.Shard.Checked.
	Checked ids.Millis
}

// Commit logs a record, or an empty entry for nil, on a shard that this node leads, and waits until it is applied.
func (s *Set) Commit(ctx context.Context, shard cluster.ShardID, rec record.Record) (Committed, error) {
	var after Committed
	err := s.asHead(ctx, shard, func(r *replica, done func(error)) {
		r.proposeRecord(rec, func(err error) {
			if err == nil {
				after = Committed{r.store.Applied(), r.store.Origin(), r.store.Ranges(), r.store.Locks(), r.store.Checked()}
				r.reportAccess()
			}
			done(err)
		})
	})
	if err != nil {
		return Committed{}, err
	}
	return after, nil
}
