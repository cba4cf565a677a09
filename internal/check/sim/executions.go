package sim

import (
	"bytes"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// execution is an entry that a head has made, whether or not it ever commits. Each leads from one
// state of the model to the next, so the histories of deposed heads and lost disks form a tree.
type execution struct {
	payload       []byte
	before, after *modelState
	writes        []*write
	steps         []step
}

// write is an outcome that an entry makes final, or a change that no client has asked for. Only the first use of an ID names that.
type write struct {
	id requestID
	// version is zero unless it has applied.
	version wire.Version
	issuer  cluster.Issuer
	// ofMove says that no caller sees the version. A shard in doubt has yet to pass those of its lost history.
	ofMove bool
}

// stateAt returns the state after an entry that has committed in any history.
func (s *shard) stateAt(at cluster.Position) *modelState {
	if at.Seq == 0 {
		return &s.blank
	}
	return s.everCommitted[at].after
}

// beginEntry gives the head its node's clock, and returns an execution that follows its last entry.
func (d *database) beginEntry(now *store.Now) *execution {
	s := d.shard
	if d.mustBeOwn(); !d.chain.Leading() {
		d.failf("%v executes writes of shard %d that it does not lead", d.peer, s.id)
	}
	now.Wall, now.Random = now.Wall.Add(d.node.clockError(d.now)), d.random.Uint64
	d.hearMembers(now)
	d.allowTime(now.Wall.UnixMilli())
	before := s.stateAt(d.applied)
	if last := s.executed[cluster.Position{Epoch: now.At.Epoch, Seq: now.At.Seq - 1}]; last != nil {
		before = last.after
	}
	d.noteLoss(now.LostIn)
	d.noteUpgrade(before, now.Level)
	d.unfinished = *before
	d.making = execution{before: before, after: &d.unfinished}
	return &d.making
}

// allowTime notes one that the shard may have. It moves with a range, as the edge of the ID window does.
func (d *database) allowTime(at int64) {
	for _, other := range d.shard.readBy {
		other.latestClock = max(other.latestClock, at)
	}
}

// checkWrite holds the store's reply to the model.
func (d *database) checkWrite(x *execution, a *attempt, now *store.Now, reply []byte) {
	s, got := d.shard, outcomeOf(reply)
	if d.Damaged() && got.Reason == wire.ReasonWrongNode {
		return
	}
	if d.turnsAway(x.after, a.request, &got) {
		return
	}
	if a.isOfCheck() || d.checkLoss(x, a, now, &got) {
		a.executed, a.reply, a.entry = got.Status != wire.Retryable, reply, now.At
		return
	}
	if d.isClosedTo(x.after, a.request, &got) {
		return
	}
	if got.Status == wire.Retryable && d.mayWait(a.request, &got) {
		return
	}
	if a.id == 0 {
		if got.Status != wire.Retryable {
			a.executed, a.reply, a.entry, x.steps = true, reply, now.At, append(x.steps, step{request: a.request, reply: reply, read: a})
		}
		return
	}
	known := x.after.verdict(a.id) != nil
	if got.Status == wire.TooOld && !known && d.mayNotTell(a, got.Message, now) || len(a.request.Name) > 0 && d.checkName(x, a, now, &got, wire.BeginAt(reply) != 0) {
		a.executed, a.reply, a.entry = got.Status != wire.Retryable, reply, now.At
		return
	}
	want := x.after.write(a.id, a.request, now, freedom{
		version:  max(got.Version, x.after.version+1),
		expired:  got.Status == wire.TooOld && got.Message != ids.UndoneMessage && len(a.request.Name) == 0 && a.request.Expiring.Millis() < s.latestClock-now.Window.Milliseconds(),
		noRoom:   got.Reason == wire.ReasonDiskFull && now.Shortage.State >= cluster.DiskFull,
		spanning: reply,
	})
	want.Message = got.Message
	if d.reply = want.Append(d.reply[:0]); !bytes.Equal(reply, d.reply) {
		d.failf("%v gives request %d of shard %d the outcome %+v in %v, and the model %+v", d.peer, a.id, s.id, got, now.At, want)
	}
	if v := x.after.verdict(a.id); !known && v != nil && got.Status != wire.TooOld {
		d.checkNotTraced(x, a.request)
		made := &write{id: a.id, version: got.Version, issuer: now.Issuer}
		if x.writes = append(x.writes, made); v.earlier != nil {
			made.id = 0
			d.counts[ReusedNames]++
		}
	}
	if !got.Replay && got.Status <= wire.Conflict && !a.request.Kind.AsksForOutcome() {
		x.steps = append(x.steps, step{request: countedAt(a.request, now), reply: reply})
	}
	if got.Status != wire.Retryable {
		a.executed, a.reply, a.entry = true, reply, now.At
	}
}

// mayNotTell reports whether an ID that the window's edge has not passed may be too old, with no record of that.
func (d *database) mayNotTell(a *attempt, message string, now *store.Now) bool {
	// Only a guest says why. The home's own refusal is recorded.
	expired := len(a.request.Name) == 0 && a.request.Expiring.Millis() < d.latestClock()-now.Window.Milliseconds()
	return a.request.Spans && message != "" && (expired || d.wasDecided(a.request) && d.hasLostHistory())
}

// endEntry checks what an entry says of itself, and adds it to the tree.
func (d *database) endEntry(x *execution, p *store.Proposal) {
	s := d.shard
	if !p.Made() {
		return
	}
	entry, err := record.Describe(p.Payload)
	if err != nil || s.executed[p.Position] != nil {
		d.failf("%v makes %v of shard %d for the second time, or unreadable (%v)", d.peer, p.Position, s.id, err)
	}
	after := *x.after
	if len(p.Payload) > 0 {
		if entry.Level < after.level || entry.Time < after.time || int64(entry.Time) > d.latestClock() {
			d.failf("%v of shard %d has level %d and time %d, after level %d and time %d", p.Position, s.id, entry.Level, entry.Time, after.level, after.time)
		}
		d.checkLevelInUse(p.Position, entry.Level)
		after.level, after.time = entry.Level, entry.Time
	}
	var logged, issued []wire.Version
	for _, record := range entry.Records {
		if after.leapt = after.leapt || record.Kind == "issuer"; record.Version != 0 {
			logged, after.leapt = append(logged, record.Version), false
		}
	}
	for _, w := range x.writes {
		if w.version != 0 {
			issued = append(issued, w.version)
		}
	}
	if !slices.Equal(logged, issued) {
		d.failf("%v of shard %d has the versions %v, and its writes were given %v", p.Position, s.id, logged, issued)
	}
	s.executed[p.Position] = &execution{bytes.Clone(p.Payload), x.before, &after, x.writes, x.steps}
}

// latestClock is the highest that any head's has shown, since letters carry shards' times.
func (d *database) latestClock() (latest int64) {
	if d.spanning == 0 {
		return d.shard.latestClock
	}
	for _, s := range d.shards {
		latest = max(latest, s.latestClock)
	}
	return latest
}

// executionOf returns how an entry was made that is about to commit behind another.
func (r *replica) executionOf(e cluster.Entry, follows cluster.Position) *execution {
	s := r.shard
	before, x := s.stateAt(follows), s.executed[e.Position]
	if x == nil {
		// It opens an epoch.
		x = &execution{before: before, after: before}
	}
	if !bytes.Equal(e.Payload, x.payload) {
		r.failf("entry %v of shard %d is not what its head has executed", e.Position, s.id)
	}
	if x.before != before {
		r.failf("entry %v of shard %d was executed against another history", e.Position, s.id)
	}
	return x
}
