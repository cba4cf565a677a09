package sim

import (
	"maps"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn/plain"
)

// A closed partition answers no call, and only the restore that has its lock changes it, with each step once and in order.
// It opens as it was, as that restore wants it, or empty on an operator's word. No step that comes late closes it again.

// door is what the model knows of a partition's lock. It moves with the partition.
type door struct {
	closed bool
	lock   record.Lock
	// changed is the least version of the locks on which a taking may rest.
	changed wire.Version
}

func (s *modelState) isClosed(partition []byte) bool { return s.doors[string(partition)].closed }

// isClosedTo reports whether a reply says that a partition is closed. It must if the call's own is.
func (d *database) isClosedTo(in *modelState, call *wire.Request, got *wire.Outcome) bool {
	closed, says := in.ceded || in.isClosed(call.Partition), got.Reason == wire.ReasonNotRestored
	if closed && got.Status != wire.Retryable || says && !closed && (!call.Spans || d.restoreGap == 0 && d.counts[Cessions] == 0) {
		d.failf("%v gives a call in %s the outcome %+v, and the partition is closed (%v)", d.peer, call.Partition, got, closed)
	}
	return says
}

// checkLocks sees that a command is told just the locks of a state.
func (p *process) checkLocks(s *shard, in *modelState, told *record.Locks) {
	for _, name := range p.ownedIn(s, in) {
		lock, closed := told.Of(name)
		if want := in.doors[string(name)]; closed != want.closed || lock != want.lock {
			p.failf("%v says that %s has the lock %+v, and the model %+v", p.peer, name, lock, want.lock)
		}
	}
}

// followLockStep follows a step that a head has taken, whether it has logged anything for it or not.
func (d *database) followLockStep(x *execution, step *record.LockStep, now *store.Now, payload []byte) {
	entry, err := record.Describe(payload)
	d.mustSucceed(err)
	name, sent := string(step.Partition), d.operator.lockSteps[step]
	door, before := x.after.doors[name], x.after.version
	for _, r := range entry.Records {
		x.takeVersion(r.Version, now)
	}
	logged, owned := x.after.version != before, d.owns(d.shard, x.after, cluster.HashOf(name))
	d.logf("takes the step %d of %s with the lock %+v, after %+v (logged: %v)", step.Act, name, step.Lock, door, logged)
	if logged && !(owned && door.admits(step)) || !logged && !door.hasHad(step, sent) {
		d.failf("%v takes the step %d of %s (logged: %v) with the lock %+v as of %d, and the model has %+v", d.peer, step.Act, name, logged, step.Lock, step.Seen, door)
	}
	switch {
	case step.Act == record.CallOff && owned:
		door.changed = max(door.changed, min(step.Seen, x.after.version)+1)
	case !logged:
		d.counts[RepeatedSteps]++
	case step.Act == record.TakeLock:
		door.closed, door.lock, door.changed = true, step.Lock, x.after.version
	case step.Act == record.WriteLocked:
		door.lock = step.Lock
		d.rewrite(x, &step.Effects)
		d.rewriteIDs(x, &entry, sent.requests)
	default:
		d.followOpening(x, step, sent.restore)
		door.closed, door.lock, door.changed = false, record.Lock{}, x.after.version
	}
	x.after.doors = with(x.after.doors, name, door)
}

// admits reports whether a step may take effect.
func (d door) admits(step *record.LockStep) bool {
	switch own := d.closed && d.lock.Owner == step.Owner; step.Act {
	case record.CallOff:
		return true
	case record.TakeLock:
		return step.Seen >= d.changed && step.Content == d.lock.Content
	case record.GiveUpLock:
		return own && step.Content == d.lock.Content
	default:
		return own && step.Steps == d.lock.Steps+1
	}
}

// hasHad reports whether a step may be acknowledged with nothing done.
func (d door) hasHad(step *record.LockStep, sent lockStep) bool {
	switch step.Act {
	case record.CallOff:
		return true
	case record.OpenRestored:
		return sent.opened
	case record.GiveUpLock:
		return false
	default:
		return d.closed && d.lock.Owner == step.Owner && step.Steps <= d.lock.Steps
	}
}

func (d *database) followOpening(x *execution, step *record.LockStep, by *restore) {
	if step.Act == record.GiveUpLock {
		if d.counts[RestoresGivenUp]++; step.Content != record.Intact {
			d.rewrite(x, new(record.DeleteAll(step.Partition)))
		}
		return
	}
	restored := func(got, then wire.Value) bool {
		then.Version = got.Version
		return equalValues(got, then)
	}
	if name := string(step.Partition); !maps.EqualFunc(x.after.partitions[name], by.then.partitions[name], restored) {
		d.failf("%v opens %s with other keys than its restore wants", d.peer, name)
	}
	by.opened = true
	d.counts[Restores]++
}

// rewrite knows no prefix but that of all keys.
func (d *database) rewrite(x *execution, e *record.Effects) {
	if x.after.frozen {
		d.failf("%v restores %s in a freeze", d.peer, e.Partition)
	}
	p := plain.Partition{}
	if len(e.Prefixes) == 0 {
		maps.Copy(p, x.after.partitions[string(e.Partition)])
	}
	for _, w := range e.Writes {
		w.Value.Version = x.after.version
		p[string(w.Key)] = w.Value
	}
	x.after.setPartition(e.Partition, p)
	x.steps = append(x.steps, step{restored: map[string]plain.Partition{string(e.Partition): p}})
}

// rewriteIDs undoes the commits of these requests, or brings back those that are undone.
func (d *database) rewriteIDs(x *execution, entry *record.Description, requests []requestID) {
	for _, id := range requests {
		if d.allowTime(int64(entry.Time) + 1); len(d.shard.request(id).Name) > 0 {
			d.erase(x, entry, id)
		}
		v := *x.after.lastUse(id)
		if v.undone = !v.undone; v.undone {
			d.counts[UndoneCommits]++
		} else {
			v.gone, v.barredUntil = nil, int64(entry.Time)+ids.MaxAhead.Milliseconds()+1
		}
		x.after.setVerdict(id, &v)
	}
}
