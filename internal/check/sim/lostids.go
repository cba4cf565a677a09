package sim

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// After a forced recovery, a job beside the head brings the guests' traces home. This one makes the calls of package traces,
// through the same heads and faults. Once it has ended, no call that a guest has applied may get another outcome.

// lostIDs is one for all shards, since it moves with their ranges.
type lostIDs struct {
	// mayBeUnchecked says that some head has logged a loss.
	mayBeUnchecked bool
	// unsureBefore is the time of the last loss whose check had a gap, or zero.
	unsureBefore int64
	// ends has, for the record that ends a job, the calls that the job must have learnt of.
	ends map[record.Record][]*wire.Request
}

// noteLoss follows a head that may log one.
func (d *database) noteLoss(lostIn cluster.Era) {
	d.mayBeUnchecked = d.mayBeUnchecked || lostIn != 0 || d.hasLostHistory()
}

// checkLoss holds the answers that need a loss to their causes. It reports whether the outcome is one of them.
func (d *database) checkLoss(x *execution, a *attempt, now *store.Now, got *wire.Outcome) bool {
	r, known := a.request, x.after.verdict(a.id) != nil
	// A loss can bring back the refusal of an earlier use.
	known = known && (len(r.Name) == 0 || x.after.verdict(a.id).outcome.Status != wire.Refused)
	switch got.Message {
	case ids.UncheckedMessage:
		if d.counts[UncheckedCalls]++; !d.mayBeUnchecked || known || r.Kind == wire.KindCommit && !r.Spans {
			d.failf("%v holds request %d of shard %d back for a check, and no loss explains that", d.peer, a.id, d.shard.id)
		}
	case ids.UnsureMessage:
		if !d.followGap(x, a, now) {
			d.failf("%v is unsure of request %d of shard %d, and no gap in a check explains that", d.peer, a.id, d.shard.id)
		}
	case ids.MayBeLostMessage, ids.HasMarkerMessage:
		// A marker also counts over a refusal.
		if !d.mayBeUnchecked || known && (len(r.Name) > 0 || x.after.verdict(a.id).outcome.Status == wire.Applied) || !d.wasDecided(r) {
			d.failf("%v says that request %d of shard %d may be lost, and no guest has applied it", d.peer, a.id, d.shard.id)
		}
	case ids.NeedsBeginningMessage:
		return d.unsureBefore != 0 && r.Kind == wire.KindUpdate && callerOf(r) == caller{} && x.after.verdict(a.id) == nil
	default:
		return false
	}
	return true
}

// beginningOf is zero for a call that does not tell.
func beginningOf(r *wire.Request) int64 {
	if len(r.Name) == 0 {
		return r.Expiring.Millis()
	}
	return callerOf(r).began
}

// followGap reports whether a check's gap explains that a call may be lost, and follows the outcome that a resolve then leaves.
func (d *database) followGap(x *execution, a *attempt, now *store.Now) bool {
	unsure := func(r *wire.Request) bool { return beginningOf(r) < d.unsureBefore+int64(ids.MostAhead) }
	switch r, live := a.request, x.after.verdict(a.id); {
	case d.unsureBefore == 0:
		return false
	case live != nil:
		return live.call.Kind == wire.KindResolve && (unsure(r) || unsure(live.call))
	case r.Kind != wire.KindResolve:
		return (r.Spans || r.Kind == wire.KindUpdate) && beginningOf(r) < d.unsureBefore || r.Kind == wire.KindUpdate && len(r.Name) > 0 && unsure(r)
	default:
		left := x.after.write(a.id, r, now, freedom{})
		if len(r.Name) == 0 {
			x.after.verdict(a.id).outcome = wire.Outcome{Status: wire.TooOld}
		}
		return unsure(r) && left.Reason == wire.ReasonCancelled
	}
}

func isSameCall(a, b *wire.Request) bool {
	return a.Expiring == b.Expiring && bytes.Equal(a.Name, b.Name) && bytes.Equal(a.Partition, b.Partition) && callerOf(a).began == callerOf(b).began
}

// checkNotTraced is for a call that has just been given an outcome.
func (d *database) checkNotTraced(x *execution, r *wire.Request) {
	if (r.Spans || r.Kind != wire.KindCommit) && slices.ContainsFunc(x.after.traced, func(lost *wire.Request) bool { return isSameCall(lost, r) }) {
		d.failf("%v gives the call %+v with the ID %x %x an outcome, although a guest has applied it", d.peer, callerOf(r), r.Name, r.Expiring)
	}
}

// followEnd follows the record that ends a check, and reports whether it is one.
func (d *database) followEnd(x *execution, rec record.Record) bool {
	calls, is := d.ends[rec]
	if is {
		// It stands for the remnants that were lost.
		d.latestFence = max(d.latestFence, d.latestClock()+int64(ids.MostAhead))
	}
	for _, call := range calls {
		if x.after.lastUse(requestIDIn(call)) == nil {
			x.after.traced = append(slices.Clip(x.after.traced), call)
		}
	}
	return is
}

// startCheck is for a head that reports its shard as unchecked.
func (r *replica) startCheck() {
	if r.checking {
		return
	}
	r.checking = true
	scheduler{r.process}.Go(func() {
		defer func() { r.checking = false }()
		for ; ; r.sleep(context.Background(), r.upTo(tick)) {
			check, err := r.set.Check(context.Background(), r.shard.id)
			if err != nil || !check.Due {
				return
			} else if check.Open {
				r.runCheck(&check)
			}
		}
	})
}

func (r *replica) runCheck(check *record.Check) {
	var applied []*wire.Request
	gap, lostAt := false, int64(check.Lost.Before)
	for _, guest := range r.shards {
		parts, whole, served := r.readParts(guest, check)
		// The consumer waits for a shard, and keeps what it has read of the others.
		for end := r.now + 4*tick + 20*(r.hop+r.sync); !served && r.now < end; parts, whole, served = r.readParts(guest, check) {
			r.sleep(context.Background(), r.hop+r.sync)
		}
		if !served {
			return
		}
		for _, call := range guest.appliedFor(check.Homes()) {
			// Behind a gap, only its beginning can stop a call.
			if began := beginningOf(call); whole || began != 0 && began < lostAt {
				applied = append(applied, call)
			}
		}
		gap = gap || !whole
		if check.Refillable && len(parts) > 0 {
			// It stays empty until something needs it.
			if !r.nemesis.active && !r.operator.thaw(r.shard) {
				r.backUp(r.shard)
			}
			return
		}
		for i := range parts {
			if !check.Skip(&parts[i], time.UnixMilli(int64(r.trueTime())).Add(r.node.clockError(r.now)), r.cluster.IDWindow) && !r.adopt(&parts[i], check.Lost.Before) {
				return
			}
		}
	}
	if gap || check.IsOfLevel2() {
		r.unsureBefore = max(r.unsureBefore, lostAt)
	}
	end := check.End(gap)
	if r.ends == nil {
		r.ends = map[record.Record][]*wire.Request{}
	}
	r.ends[end] = applied
	if _, err := r.set.Commit(context.Background(), r.shard.id, end); err == nil {
		r.counts[Checks]++
	}
}

// appliedFor returns the calls of some homes of which the shard has applied a part.
func (s *shard) appliedFor(homes *changes.Homes) (calls []*wire.Request) {
	for _, guest := range slices.Sorted(maps.Keys(s.newest().settled)) {
		for part := s.newest().settled[guest]; part != nil; part = part.earlier {
			if homes.Has(part.call.Partition) {
				calls = append(calls, part.call)
			}
		}
	}
	return calls
}

// readParts stands for a consumer that has caught up. whole says that the guest lacks none.
func (w *world) readParts(guest *shard, check *record.Check) (parts []record.GuestPart, whole, served bool) {
	if len(guest.heads) == 0 {
		// The shard has yet to be added.
		return nil, true, int(guest.id) >= w.cluster.Shards
	}
	head := guest.heads[len(guest.heads)-1].latest.replica(guest.id)
	q := changes.Question{Parts: true, Since: int64(check.Since()), Homes: check.Homes()}
	if head == nil || !head.hasSoundDatabase() || !head.chain.Leading() || head.shard.stateAt(head.applied) != guest.newest() || head.db.InDoubt() ||
		slices.ContainsFunc(head.db.HeldParts(), func(held record.HeldPart) bool { return held.MayBeLost(q.Homes) }) {
		return nil, false, false
	}
	for place := (changes.Place{HashRange: cluster.AllHashes, Shard: guest.id, Stage: changes.Starting}); ; {
		page := head.readPage(&q, place)
		if page.Status == changes.TooOld && q.Since != changes.Oldest {
			q.Since = changes.Oldest
			continue
		} else if page.Status != changes.Served {
			return nil, false, false
		}
		head.db.mustSucceed(changes.Each(bytes.Clone(page.Records), func(record *changes.Record) {
			if part, is := check.PartIn(record); is {
				parts = append(parts, part)
			}
		}))
		if place = page.Next[0]; isLast(&page) {
			return parts, q.Since != changes.Oldest, true
		}
	}
}

func (p *process) adopt(part *record.GuestPart, lostAt ids.Millis) (done bool) {
	var answer wire.Outcome
	if part.Named {
		if answer = p.callForCheck(part.Question()); answer.Status != wire.Applied {
			return false
		}
	}
	adoption := part.Adoption(&answer, lostAt, p.cluster.IDWindow)
	return adoption == nil || p.callForCheck(adoption).Status == wire.Applied
}

// callForCheck has the zero value for a call that gets no answer in time.
func (p *process) callForCheck(request *wire.Request) wire.Outcome {
	owner := p.shardOf(request.Partition)
	if len(owner.heads) == 0 {
		return wire.Outcome{}
	}
	var a *attempt
	to := owner.heads[len(owner.heads)-1].latest
	to.after(p.upTo(2*p.hop), func() {
		if to.set != nil {
			a = to.placeFor(owner.id).submitAs(0, request)
		}
	})
	for end := p.now + 4*tick + 20*(p.hop+p.sync); p.now < end; p.sleep(context.Background(), p.hop+p.sync) {
		if a != nil && a.answer == wire.Applied {
			return outcomeOf(a.reply)
		} else if a != nil && a.answer != 0 {
			break
		}
	}
	return wire.Outcome{}
}

// isOfCheck reports whether a call is one of the job's. Those change no key and no outcome, which the audits hold them to.
func (a *attempt) isOfCheck() bool { return a.id == 0 && a.request.Kind != wire.KindRead }
