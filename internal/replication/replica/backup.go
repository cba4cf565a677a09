package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/store"
)

// MaxHold is the longest that a Hold stops writes. It is too short to make a queue refuse them.
const MaxHold = maxQueueDelay * 4 / 5

var errDeposed = errors.New("the node stopped being the head before the entry committed")

// asHead runs task in a step of a shard that this node leads, and waits
// until the task, or something that it set up, calls done.
func (s *Set) asHead(ctx context.Context, shard cluster.ShardID, task func(r *replica, done func(error))) error {
	notHead := fmt.Errorf("node %q is not the head of shard %d now", s.Self.Node, shard)
	r := s.all()[shard]
	if r == nil {
		return notHead
	}
	result := make(chan error, 1)
	r.inbox.do(func() {
		if r.chain == nil || r.erase || !r.chain.Leading() {
			result <- notHead
			return
		}
		task(r, func(err error) { result <- err })
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return errors.New("the node is stopping")
	}
}

// proposeThen proposes an entry. It calls then with nil when that is the last
// one applied, or with an error if the replica steps down first.
func (r *replica) proposeThen(payload []byte, then func(error)) cluster.Position {
	at := r.chain.Propose(payload)
	r.writes.proposed = append(r.writes.proposed, proposal{at: at, began: r.now, then: then})
	return at
}

// pause leaves writes in their queue until resume is called, once, in a step.
func (r *replica) pause() (resume func()) {
	r.writes.pauses++
	return func() {
		r.writes.pauses--
		r.inbox.wake()
	}
}

// logEnd is the position of a leading head's last entry.
func (r *replica) logEnd() cluster.Position {
	progress := r.chain.Progress()
	uncommitted, _ := r.chain.Uncommitted()
	return cluster.Position{Epoch: progress.Epoch, Seq: progress.Applied + cluster.Seq(uncommitted)}
}

// Hold is a pause in a head's writes. The pause only makes a cut likely to
// succeed. What makes it right is that the log has not grown since.
type Hold struct {
	// Lasted is how long writes were paused, once Cut has succeeded.
	Lasted time.Duration

	replica *replica
	chain   *chain.Replica
	end     cluster.Position
	resume  func()
}

// Hold pauses the writes of a shard that this node leads, until Cut, Release or the limit.
func (s *Set) Hold(shard cluster.ShardID, limit time.Duration) (*Hold, error) {
	h := new(Hold)
	err := s.asHead(context.Background(), shard, func(r *replica, done func(error)) {
		began, resume := s.now(), r.pause()
		*h = Hold{replica: r, chain: r.chain, end: r.logEnd(), resume: sync.OnceFunc(func() {
			h.Lasted = s.now() - began
			resume()
		})}
		time.AfterFunc(min(limit, MaxHold), h.Release)
		done(nil)
	})
	if err != nil {
		return nil, err
	}
	return h, nil
}

// Release ends the pause, if it has not ended.
func (h *Hold) Release() { h.replica.inbox.do(h.resume) }

// Cut ends the pause, and captures the shard at an empty entry. Since that
// commits, the capture has every write that committed before Cut was called.
// Since it follows the end of the log as Hold found it, it has none executed later.
func (h *Hold) Cut() (*store.Capture, error) {
	var capture *store.Capture
	err := h.replica.set.asHead(context.Background(), h.replica.shard, func(r *replica, done func(error)) {
		h.resume()
		if r.chain != h.chain || r.logEnd() != h.end {
			done(errors.New("the pause in writes ran out before the cut, or the chain changed"))
			return
		}
		r.proposeThen(nil, func(err error) {
			if err == nil {
				capture = r.store.Capture()
			}
			done(err)
		})
	})
	if err != nil {
		return nil, err
	}
	return capture, nil
}

// Restore commits a payload that is empty or has passed store.CheckRestore, and
// returns the shard's origin just after it.
func (s *Set) Restore(shard cluster.ShardID, payload []byte) (store.Origin, error) {
	var origin store.Origin
	err := s.asHead(context.Background(), shard, func(r *replica, done func(error)) {
		if shortage, _ := r.headLimits(); shortage.State >= cluster.DiskFull && store.Grows(payload) {
			done(shortage)
			return
		}
		resume := r.pause()
		r.proposeThen(payload, func(err error) {
			resume()
			origin = r.store.Origin()
			r.reportAccess()
			done(err)
		})
	})
	if err != nil {
		return store.Origin{}, err
	}
	return origin, nil
}

// CheckHead returns an error unless this node leads the shard.
func (s *Set) CheckHead(shard cluster.ShardID) error {
	return s.asHead(context.Background(), shard, func(_ *replica, done func(error)) { done(nil) })
}
