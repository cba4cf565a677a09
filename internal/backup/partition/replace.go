package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/text/progress"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

// replacement is the part of a restore that changes the cluster.
type replacement struct {
	door
	*rewinder
	// lock is as the last step that was sent leaves it.
	lock record.Lock
	// asked says that the first step has been sent, and opening that the last has.
	asked, opening bool
	// foundTorn says that it took a Torn lock over, and bringsIDs that it is a copy which adds IDs.
	foundTorn, bringsIDs bool
}

func (r *replacement) run(ctx context.Context) error {
	r.lock.Owner = rand.Uint64()
	for _, step := range []func(context.Context) error{r.take, r.checkLocked, r.fill, r.announceGuest, r.open} {
		if err := step(ctx); err != nil {
			return fmt.Errorf("%w\n%s", err, r.withdraw(context.WithoutCancel(ctx)))
		}
	}
	return nil
}

// take returns once the commits that were under way have settled. From then on only this run changes the partition, or its next step fails.
func (r *replacement) take(ctx context.Context) error {
	err := r.Persist(ctx, func() error {
		shard, locks, err := r.look(ctx)
		if err != nil {
			return err
		}
		found, _ := locks.Of(r.name)
		if r.As == "" && found.Before == r.before {
			r.lock.Spell = found.Spell
		} else if r.As == "" {
			r.lock.Spell = record.Spell{Since: locks.Version, Before: r.before}
		}
		if err := errors.Join(r.checkContent(found.Content), r.checkGaps(&found)); err != nil {
			return retry.Final(err)
		}
		r.lock.Content, r.foundTorn, r.asked = found.Content, found.Content == record.Torn, true
		return r.postTo(ctx, shard, r.encode(&record.LockStep{Act: record.TakeLock, Lock: r.lock, Seen: locks.Version}, 0))
	})
	if err != nil {
		return err
	}
	return r.send(ctx, r.next(&record.LockStep{Act: record.WriteLocked}, 0))
}

// next encodes the step that follows the last.
func (r *replacement) next(step *record.LockStep, size int) []byte {
	r.lock.Steps++
	step.Lock = r.lock
	return r.encode(step, size)
}

// checkLocked makes the checks that count. Those before the lock only spare the partition a needless closing.
func (r *replacement) checkLocked(ctx context.Context) error {
	if r.As != "" {
		if err := r.checkVacant(ctx, r.lock.Content); err != nil || r.As != r.Partition {
			return err
		}
		return r.planCopiedIDs(ctx)
	}
	err := r.scanUntil(ctx, r.Patience, func(int) (bool, error) {
		if seen := r.lastLock; seen != nil && seen.Owner == r.lock.Owner && seen.Steps > 0 {
			return true, nil
		}
		// Another step ends the wait for a lock that is gone, and for a record that has fallen into a gap.
		return false, r.send(ctx, r.next(&record.LockStep{Act: record.WriteLocked}, 0))
	})
	if err != nil {
		return err
	}
	return cmp.Or(r.checkGaps(&r.lock), r.checkSplits(ctx))
}

func (r *replacement) planCopiedIDs(ctx context.Context) error {
	// Remnants that have gone rely on the source's earliest call. Writing any row among the IDs raises the shard's past that.
	bare := record.BareEarliestCallRow(r.name, r.earliest)
	if err := r.ids.takeEarlier(bare.Name, bare.Value); err != nil {
		return err
	}
	ended, err := r.ids.planMarkers(r.name, r.Settings.IDWindow, min(max(int64(r.taken), r.before), time.Now().UnixMilli()))
	if err != nil {
		return err
	}
	var expired txn.Write
	if edge := max(r.sourceEdge(), ended); edge > ids.Millis(wire.MinDeadline) {
		expired = record.MarkerBefore(r.name, edge, r.Settings.IDWindow)
	}
	r.bringsIDs, err = r.ids.planMissing(expired, r.Settings.IDWindow, func(visit func(*record.Row)) error {
		return r.scan(ctx, engine.Selection{OnlyNamed: true, Remnants: true, Traces: true}, func(row *record.Row, _ []byte) error { visit(row); return nil })
	})
	if twice := r.ids.paidTwice; err == nil && len(twice) > 0 && !r.SplitCommits {
		slices.Sort(twice)
		return fmt.Errorf("this cluster and the source have each applied the IDs %s, and other partitions here keep their parts, so what those have paid could exist twice\n"+
			"--split-commits copies all the same", admin.Some(slices.Compact(twice)))
	}
	// Clients may have acted on either outcome, so only the operator can settle these.
	for _, name := range slices.Sorted(maps.Keys(r.ids.contradicted)) {
		if r.ids.contradicted[name] {
			fmt.Fprintf(r.notes, "the ID %q was refused here, and now replays as applied, since the copied keys have its commit\n", name)
		} else {
			fmt.Fprintf(r.notes, "the ID %q has another outcome here, which stays, while the copied keys go by its outcome in the source\n", name)
		}
	}
	return err
}

// sourceEdge is past the expiring IDs that the source no longer ran, as the edge of a whole restore is.
func (r *replacement) sourceEdge() ids.Millis {
	return max(r.edge, r.expiry.Edge(r.Settings.IDWindow, time.Now()))
}

// checkEdge refuses a copy that would take no call with an expiring ID for long.
func (r *replacement) checkEdge(context.Context) error {
	if edge := int64(r.sourceEdge()); r.ids.ofCopy && edge > time.Now().Add(ids.MaxAhead).UnixMilli() {
		return fmt.Errorf("%s has forgotten all expiring IDs up to %s, so the copy would run none until then; check the clocks, or copy under another name", r.source, format.LastInstant(edge))
	}
	return nil
}

// copiedLoss is zero unless the source's calls can come to the copy, and the cluster can note it.
func (r *replacement) copiedLoss() ids.Millis {
	if !r.ids.ofCopy || r.Newest().Level < release.Level3 {
		return 0
	} else if r.origin == r.ID {
		// Its shards have the times of their own checks, and have heard of every guest that came later.
		return r.losses.Lost
	}
	return r.losses.LostElsewhere()
}

// checkLoss refuses a copy that would stop the updates of its whole shard for long.
func (r *replacement) checkLoss(context.Context) error {
	if lost := r.copiedLoss(); lost > record.ClockAt(time.Now())+ids.MostAhead {
		return fmt.Errorf("%s tells of a forced recovery at %s, so the copy's shard would run no update until then; check the clocks, or copy under another name", r.source, format.LastInstant(int64(lost)))
	}
	return nil
}

// announceGuest is for a copy that brings parts of other homes' commits.
func (r *replacement) announceGuest(ctx context.Context) error {
	if !r.ids.ofCopy {
		return nil
	}
	return r.AnnounceGuests(ctx, cmp.Or(r.ids.firstGuest, ids.Never))
}

// checkContent keeps a copy from a partition that its own restore has left unfinished.
func (r *replacement) checkContent(content record.Content) error {
	if content == record.Torn && r.As != "" && r.As != r.Partition {
		return fmt.Errorf("the partition %q is not empty: it is in the middle of a restore of its own", r.As)
	}
	return nil
}

// checkVacant returns an error unless a copy may replace the partition.
func (r *replacement) checkVacant(ctx context.Context, content record.Content) error {
	if content != record.Intact {
		return r.checkContent(content)
	}
	return r.scan(ctx, engine.Selection{}, func(*record.Row, []byte) error {
		return retry.Final(fmt.Errorf("the partition %q is not empty; clear it, or choose another", r.As))
	})
}

// scan visits the partition's keys, or its named IDs. It may visit the first again, after a failure.
func (r *replacement) scan(ctx context.Context, wanted engine.Selection, visit func(*record.Row, []byte) error) error {
	wanted.KeysOnly, wanted.Partition = true, r.name
	return r.Persist(ctx, func() error {
		// No call can read a partition that is closed.
		cut, err := r.CutOwner(ctx, r.As)
		if err != nil {
			return retry.OutOfPatience(err)
		}
		defer cut.Close()
		return cut.Parts[0].Scan(ctx, wanted, func(block []byte) error { return format.Records(block, visit) })
	})
}

func (r *replacement) checkVacantEarly(ctx context.Context) error {
	if r.As == "" {
		return nil
	}
	var locks *record.Locks
	if err := r.Persist(ctx, func() (err error) { _, locks, err = r.look(ctx); return err }); err != nil {
		return err
	}
	found, _ := locks.Of(r.name)
	return r.checkVacant(ctx, found.Content)
}

func (r *replacement) fill(ctx context.Context) error {
	if r.As != "" {
		r.lock.Content = max(r.lock.Content, record.PartOfCopy)
	} else {
		r.lock.Content = record.Torn
	}
	// A full $TMPDIR must show before any key is deleted.
	if err := errors.Join(r.ids.plan(r.name, r.Settings.IDWindow, r.own.Time, r.gaps.run != 0), r.ids.steps.finish(), r.state.finish()); err != nil {
		return err
	}
	var sent atomic.Int64
	total := r.ids.steps.size + r.state.size
	defer progress.Show(r.notes, func() string {
		return fmt.Sprintf("the partition is closed; restored %d%%", min(100*sent.Load()/max(total, 1), 100))
	})()
	// Each step waits for the one before, so the next is made ready meanwhile.
	ready := make(chan []byte, 1)
	sender, sending := errgroup.WithContext(ctx)
	sender.Go(func() error {
		for step := range ready {
			if err := r.send(sending, step); err != nil {
				return err
			}
		}
		return nil
	})
	send := func(step *record.LockStep, size int) error {
		sent.Add(int64(size))
		select {
		case ready <- r.next(step, size):
			return nil
		case <-sending.Done():
			return context.Cause(sending)
		}
	}
	emptying := &record.LockStep{Act: record.WriteLocked, Lost: r.copiedLoss(), Effects: record.DeleteAll(r.name)}
	if r.origin != r.ID {
		emptying.Foreign = r.newest
	}
	err := send(emptying, 0)
	first, second := &r.ids.steps, &r.state
	if r.As != "" {
		first, second = second, first
	}
	if err == nil {
		err = first.eachStep(send)
	}
	if err == nil && r.bringsIDs {
		// To give the copy up from here on would leave IDs that answer for keys which are gone.
		r.lock.Content = record.Torn
	}
	if err == nil {
		err = second.eachStep(send)
	}
	close(ready)
	return cmp.Or(sender.Wait(), err)
}

func (r *replacement) open(ctx context.Context) error {
	step := &record.LockStep{Act: record.OpenRestored}
	switch r.opening = true; {
	case r.As == "":
		step.Receipt = r.receipt(false)
	case r.As == r.Partition && r.archive != nil && r.archive.ArchiveInfo.Cluster == r.ID:
		step.Receipt = changes.Receipt{Before: r.before, Late: r.held.late(), Unlisted: true}.Encode()
	case r.foundTorn:
		step.Receipt = changes.Receipt{Unlisted: true}.Encode()
	}
	return r.send(ctx, r.next(step, len(step.Receipt)))
}

var errTorn = errors.New("the partition has lost keys")

// withdraw follows a failure. It opens the partition if that loses nothing, and says how it has left it.
func (r *replacement) withdraw(ctx context.Context) string {
	if !r.asked {
		return "This command has changed nothing"
	}
	ended, err := r.giveUp(ctx, func(lock record.Lock) error {
		if lock.Owner != r.lock.Owner {
			return record.ErrOvertaken
		} else if lock.Content == record.Torn {
			return errTorn
		}
		return nil
	})
	switch {
	case err == nil && ended != nil:
		return "The partition is open, and as it was"
	case r.opening:
		return "The last step may have taken effect or not. `catena reopen` shows whether the partition is closed, and the same command lists what this one has undone"
	case errors.Is(err, errTorn):
		return "The partition stays closed until the same command has succeeded. `catena reopen --empty` would open it with no keys"
	case err == nil || errors.Is(err, record.ErrOvertaken):
		return "This command does not keep the partition closed"
	}
	return "The partition may be closed. Run the same command again, or `catena reopen`"
}
