package sim

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

// In some runs operators take partitions back to earlier states, several at once, and give such restores up.
// The command is a model, which sends the steps of backup.replacement and reads the model in place of an archive. closed.go has the checks.

// restore is one run of `catena restore --partition`, or of `catena reopen --empty`.
type restore struct {
	*world
	partition []byte
	// then is a state that has the partition as it is wanted.
	then *modelState
	lock record.Lock
	// The command is killed at killedAt. It withdraws at impatientAt, if it has not yet.
	killedAt, impatientAt time.Duration
	// asked numbers its attempts. It hears only the first answer to the last.
	asked int
	// opened says that some head has logged its last step.
	opened bool
}

// lockStep is a step as it was sent, with what the model needs to follow it.
type lockStep struct {
	*restore
	// requests has the request of each of the step's IDs.
	requests []requestID
}

func (op *operator) keepRestoring() {
	if !op.nemesis.active {
		return
	}
	op.after(op.upTo(2*op.restoreGap), op.keepRestoring)
	partition := op.preferClosed(op.application.drawPartition(pick(op.random, op.shards[0], pick(op.random, op.shards...))))
	s := op.shardOf(partition)
	r := &restore{
		world: op.world, partition: partition, then: s.stateAt(s.position(s.committed() - min(s.committed(), pick[cluster.Seq](op.random, 3, 30, 100)))),
		killedAt: op.now + pick(op.random, forever, forever, op.upTo(op.restoreGap)), impatientAt: op.now + op.upTo(pick(op.random, 20*op.hop, time.Second, time.Second)),
	}
	switch r.lock.Owner = op.random.Uint64(); {
	case r.then.isClosed(partition) || !op.owns(s, r.then, cluster.HashOfBytes(partition)):
	case op.chance(0.1):
		r.giveUp(func(record.Lock) bool { return true })
	default:
		r.take()
	}
}

// preferClosed mostly returns a closed partition in the place of another, so that commands and moves meet at locks.
func (op *operator) preferClosed(other []byte) []byte {
	if closed := op.closedPartitions(); len(closed) > 0 && op.chance(0.7) {
		return pick(op.random, closed...)
	}
	return other
}

func (op *operator) closedPartitions() [][]byte {
	if op.restoreGap == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(op.moves.partitions), func(p []byte) bool { return !op.shardOf(p).newest().isClosed(p) })
}

// attempt asks the partition's shard to commit a step, or with nil only for its locks. again follows a failure or a silence.
func (r *restore) attempt(s *shard, step *record.LockStep, again func(), answered func(*record.Locks, *modelState)) {
	r.asked++
	switch {
	case !r.nemesis.active || r.now > r.killedAt || len(s.heads) == 0:
		return
	case r.now > r.impatientAt:
		r.withdraw()
		return
	}
	asked := r.asked
	hear := func(delay time.Duration, next func()) {
		r.after(delay, func() {
			if r.asked == asked {
				r.asked++
				next()
			}
		})
	}
	hear(tick+r.upTo(4*tick), again)
	var rec record.Record
	if step != nil {
		step.Partition, rec = r.partition, step
		r.operator.lockSteps[step] = lockStep{r, r.operator.lockSteps[step].requests}
	}
	r.operator.post(s, func(p *process) {
		after, err := p.set.Commit(context.Background(), s.id, rec)
		switch {
		case errors.Is(err, record.ErrOvertaken):
			hear(r.around(r.hop), r.withdraw)
		case err != nil:
			hear(r.upTo(tick/2), again)
		default:
			in := s.stateAt(after.At)
			p.checkLocks(s, in, &after.Locks)
			if !r.owns(s, in, cluster.HashOfBytes(r.partition)) {
				hear(r.upTo(tick/2), again)
				return
			}
			hear(r.around(r.hop), func() { answered(&after.Locks, in) })
		}
	})
}

// decide sends the step that choose makes of the locks, if any, until one has committed.
func (r *restore) decide(choose func(*record.Locks) *record.LockStep, next func()) {
	s, again := r.shardOf(r.partition), func() { r.decide(choose, next) }
	r.attempt(s, nil, again, func(locks *record.Locks, _ *modelState) {
		if step := choose(locks); step != nil {
			r.attempt(s, step, again, func(*record.Locks, *modelState) { next() })
		}
	})
}

// sendAll sends steps under the lock, each until it has committed. next gets the state after the last.
func (r *restore) sendAll(steps []*record.LockStep, next func(*modelState)) {
	r.lock.Steps++
	steps[0].Lock = r.lock
	var send func()
	send = func() {
		r.attempt(r.shardOf(r.partition), steps[0], send, func(_ *record.Locks, in *modelState) {
			if len(steps) > 1 {
				r.sendAll(steps[1:], next)
			} else {
				next(in)
			}
		})
	}
	send()
}

func (r *restore) take() {
	r.decide(func(locks *record.Locks) *record.LockStep {
		found, _ := locks.Of(r.partition)
		r.lock.Content = found.Content
		return &record.LockStep{Act: record.TakeLock, Lock: r.lock, Seen: locks.Version}
	}, func() { r.sendAll([]*record.LockStep{{Act: record.WriteLocked}}, r.fill) })
}

// fill replaces the partition, which is closed in the state now.
func (r *restore) fill(now *modelState) {
	r.lock.Content = record.Torn
	steps := []*record.LockStep{{Act: record.WriteLocked, Effects: record.DeleteAll(r.partition)}, r.planIDs(now)}
	wanted := r.then.partitions[string(r.partition)]
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(wanted)), 1+len(wanted)/pick(r.random, 1, 2)) {
		step := &record.LockStep{Act: record.WriteLocked}
		for _, key := range keys {
			step.Writes = append(step.Writes, txn.Write{Key: []byte(key), Value: wanted[key]})
		}
		steps = append(steps, step)
	}
	open := &record.LockStep{Act: record.OpenRestored, Receipt: changes.Receipt{Unlisted: true}.Encode()}
	r.sendAll(append(steps, open), func(*modelState) {})
}

// planIDs returns the step that undoes the commits since the time, and brings back those that another restore has undone.
func (r *restore) planIDs(now *modelState) *record.LockStep {
	step, sent := &record.LockStep{Act: record.WriteLocked}, lockStep{restore: r}
	for i, request := range r.shardOf(r.partition).requests {
		id := requestID(i + 1)
		last, then := now.lastUse(id), r.then.verdict(id)
		if last == nil || last.outcome.Status != wire.Applied || last.call.Spans || !bytes.Equal(request.Partition, r.partition) {
			continue
		}
		wanted := then != nil && !then.undone && then.outcome.Version == last.outcome.Version
		if wanted != last.undone || !wanted && last.gone != nil {
			continue
		}
		row := txn.Write{Key: request.Name, Value: last.row}
		if len(request.Name) == 0 {
			row = record.Tombstone(r.partition, request.Expiring[:], r.cluster.IDWindow)
		}
		if wanted == (len(request.Name) == 0) {
			row.Value = wire.Value{}
		}
		step.IDs, sent.requests = append(step.IDs, row), append(sent.requests, id)
	}
	r.operator.lockSteps[step] = sent
	return step
}

// withdraw opens the partition if that loses nothing.
func (r *restore) withdraw() {
	r.giveUp(func(lock record.Lock) bool { return lock.Owner == r.lock.Owner && lock.Content == record.Intact })
}

func (r *restore) giveUp(may func(record.Lock) bool) {
	r.impatientAt, r.killedAt = forever, min(r.killedAt, r.now+time.Second)
	r.decide(func(locks *record.Locks) *record.LockStep {
		return &record.LockStep{Act: record.CallOff, Seen: locks.Version}
	}, func() {
		r.decide(func(locks *record.Locks) *record.LockStep {
			if lock, closed := locks.Of(r.partition); closed && may(lock) {
				return &record.LockStep{Act: record.GiveUpLock, Lock: lock}
			}
			return nil
		}, func() {})
	})
}

// reopen is the operator's part once the faults have stopped, which kills every command. It reports whether a partition is closed.
func (op *operator) reopen() (closed bool) {
	for _, p := range op.closedPartitions() {
		s := op.shardOf(p)
		closed = true
		op.thaw(s)
		op.sendRecord(s, s.heads[len(s.heads)-1], &record.LockStep{Act: record.GiveUpLock, Lock: s.newest().doors[string(p)].lock, Effects: record.Effects{Partition: p}})
	}
	return closed
}
