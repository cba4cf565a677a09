package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

// MaxPause is the longest that a Pause stops writes. It is too short to make a queue refuse them.
const MaxPause = front.MaxQueueDelay * 4 / 5

// pause leaves writes in their queue until resume is called, once, in a step.
func (r *replica) pause() (resume func()) {
	r.writes.pauses++
	return func() {
		r.writes.pauses--
		r.inbox.wake()
	}
}

// Pause is a stop in a head's writes. The pause only makes a cut likely to
// succeed. What makes it right is that the log has had only empty entries since.
type Pause struct {
	// Lasted is how long writes were paused, once Cut has succeeded.
	Lasted time.Duration
	// Arrears is as of the cut.
	Arrears store.Arrears

	replica *replica
	chain   *chain.Replica
	filled  uint64
	resume  func()
}

// Pause pauses the writes of a shard that this node leads, until Cut, Release or the limit.
// It returns once the log has committed to its end, so that the cut has no write which a later read could still miss.
func (s *Set) Pause(shard cluster.ShardID, limit time.Duration) (*Pause, error) {
	p := new(Pause)
	err := s.asHead(context.Background(), shard, func(r *replica, done func(error)) {
		if err := r.store.RequireChecked(); err != nil {
			done(err)
			return
		}
		began, resume := s.now(), r.pause()
		*p = Pause{replica: r, chain: r.chain, filled: r.writes.filled, resume: sync.OnceFunc(func() {
			p.Lasted = s.now() - began
			resume()
		})}
		s.Scheduler.After(min(limit, MaxPause), p.Release)
		if waiting, _ := r.chain.Uncommitted(); waiting > 0 {
			r.proposeRecord(nil, done)
		} else {
			done(nil)
		}
	})
	if err != nil {
		return nil, err
	}
	return p, nil
}

// Release ends the pause, if it has not ended.
func (p *Pause) Release() { p.replica.inbox.do(p.resume) }

// Cut ends the pause, and captures the shard at an empty entry.
func (p *Pause) Cut() (capture *engine.Capture, err error) {
	if err := p.end(nil, func(db Store) { capture = db.Capture() }); err != nil {
		return nil, err
	}
	return capture, nil
}

// Keep ends the pause with an entry at which every replica keeps the shard's state, under a backup's name.
func (p *Pause) Keep(name string) (outline engine.Outline, err error) {
	if err := p.end(&record.KeepCut{Name: name}, func(db Store) { outline = db.Outline() }); err != nil {
		return engine.Outline{}, err
	}
	return outline, nil
}

// end calls take on the state at a new entry. Since that commits, the state has every write that committed
// before end was called. Since only empty entries have followed the pause, it has none executed later.
func (p *Pause) end(rec record.Record, take func(Store)) error {
	return p.replica.set.asHead(context.Background(), p.replica.shard, func(r *replica, done func(error)) {
		p.resume()
		if r.chain != p.chain || r.writes.filled != p.filled {
			done(errors.New("the pause in writes ran out before the cut, or the chain changed"))
			return
		}
		p.Arrears = r.store.Arrears()
		r.proposeRecord(rec, func(err error) {
			if err == nil {
				take(r.store)
			}
			done(err)
		})
	})
}
