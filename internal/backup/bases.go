package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/sleep"
)

// pruneEvery is how often an archive with a limit is pruned, beside after each full backup.
const pruneEvery = 10 * time.Minute

// tendBases takes the full backups of a run, and prunes, until ctx ends.
func (f *follower) tendBases(ctx context.Context, run uint64) {
	var (
		known bool
		// newest is the time of the run's last backup, or zero.
		newest int64
		// taken is when the command learnt of it. That clock goes on while the shards' time stands still.
		taken, pruned time.Time
	)
	adopt := func(b base) {
		if b.manifest == nil || b.number < run || b.number <= f.spoiled.Load() {
			newest, b.number = 0, 0
		} else {
			newest, taken = int64(b.manifest.shardTime()), time.Now()
		}
		f.base.Store(b.number)
	}
	tend := func() error {
		if f.base.Load() <= f.spoiled.Load() {
			adopt(base{})
		}
		if !known {
			b, err := f.baseBefore(ctx, changes.Now)
			if known = err == nil; !known {
				return err
			}
			adopt(b)
		}
		// A backup needs a place in every range that is older than its cut.
		if last := f.last.Load(); f.current.Load() && last.Run == run && (newest == 0 || max(last.Through-newest, time.Since(taken).Milliseconds()) >= f.FullEvery.Milliseconds()) {
			b, err := f.takeBase(ctx, last)
			if err != nil {
				return err
			}
			adopt(b)
			pruned = time.Time{}
			fmt.Fprintf(f.Progress, "the archive has a full backup as of %s, and all changes since\n", lastInstant(newest+1))
		}
		if newest == 0 || time.Since(pruned) < pruneEvery {
			return nil
		}
		pruned = time.Now()
		return f.prune(ctx)
	}
	for pause := time.Duration(0); sleep.For(ctx, pause); {
		pause = waveEvery / 10
		if err := tend(); err != nil && ctx.Err() == nil {
			fmt.Fprintf(f.Progress, "the archive's full backup or pruning has failed, and will be tried again: %v\n", err)
			pause, known = complainEvery, false
		}
	}
}

// takeBase carries on with the run's unfinished backup, if there is one.
func (f *follower) takeBase(ctx context.Context, last *entry) (base, error) {
	number := last.Number
	numbers, err := f.numbersIn(ctx, basesFolder)
	if err != nil {
		return base{}, err
	}
	if n := len(numbers); n > 0 && numbers[n-1] >= last.Run && numbers[n-1] > f.spoiled.Load() {
		names, err := f.baseOptions(numbers[n-1]).list(ctx)
		if err != nil {
			return base{}, err
		} else if _, finished := names[manifestFile]; !finished && names[claimFile] > 0 {
			file, err := f.baseOptions(numbers[n-1]).fetch(ctx, claimFile)
			if err != nil {
				return base{}, err
			} else if _, sound := decodeDraft(file); sound {
				number = numbers[n-1]
			}
		}
	}
	o := f.baseOptions(number)
	o.vet = f.vetCut
	m, err := f.Backup(ctx, o)
	return base{number, m}, err
}

// vetCut makes sure that the cut and the archive are of one history. A forced recovery could lose writes that only the
// cut has seen, and the archive would never know. Once that has passed the cut, any such loss is a gap in it.
func (f *follower) vetCut(ctx context.Context, m *Manifest) error {
	for began := time.Now(); f.last.Load().Through <= int64(m.shardTime()); {
		if time.Since(began) > shortCutLife/2 || !sleep.For(ctx, waveEvery/10) {
			return errors.New("the archive has not reached the cut in time")
		}
	}
	var places []place
	for i, file := range m.Shards {
		for _, r := range file.Ranges {
			places = append(places, place{Place: changes.Place{HashRange: r, Shard: cluster.ShardID(i), Version: file.Version}})
		}
	}
	return f.persist(ctx, func() error {
		reads, _, err := f.readAll(ctx, places, 0, true)
		if i := slices.IndexFunc(reads, func(r placeRead) bool { return r.Status != changes.Served }); err == nil && i >= 0 {
			return fmt.Errorf("the feed of shard %d is %v at the cut", places[i].Shard, reads[i].Status)
		}
		return err
	})
}

// prune deletes the backups that were given up, and all that no time within Keep needs.
func (f *follower) prune(ctx context.Context) error {
	var oldest base
	numbers, err := f.numbersIn(ctx, basesFolder)
	if err == nil && f.Keep > 0 {
		// Neither the cluster's clocks nor the command's can delete anything early on their own.
		oldest, err = f.baseBefore(ctx, min(f.last.Load().Through, time.Now().UnixMilli())-f.Keep.Milliseconds())
	}
	if err != nil {
		return err
	}
	for i, number := range numbers {
		// A reader may have come while the backup before was deleted.
		borrowed, err := f.sweepLoans(ctx, "")
		if oldest.number = min(oldest.number, borrowed); err != nil {
			return err
		} else if i == len(numbers)-1 {
			break
		}
		names, err := f.baseOptions(number).list(ctx)
		if _, finished := names[manifestFile]; err == nil && (!finished || number < oldest.number) {
			err = f.deleteFolder(ctx, numbered(basesFolder, number), names)
		}
		if err != nil {
			return err
		}
	}
	return f.deleteBefore(ctx, oldest.number)
}

// deleteBefore deletes the groups of entries that end before one, with their changes.
func (a *Archive) deleteBefore(ctx context.Context, number uint64) error {
	for _, folder := range []string{entriesFolder, changesFolder} {
		groups, err := a.numbersIn(ctx, folder)
		for ; err == nil && len(groups) > 0 && groups[0] < number/entriesInGroup; groups = groups[1:] {
			var names map[string]int64
			if names, err = a.in(numbered(folder, groups[0])).list(ctx); err == nil {
				err = a.deleteFolder(ctx, numbered(folder, groups[0]), names)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteFolder takes a manifest first, so that what a crash leaves is no backup.
func (a *Archive) deleteFolder(ctx context.Context, folder string, names map[string]int64) error {
	o := a.in(folder)
	if err := o.delete(ctx, manifestFile); err != nil {
		return err
	}
	if err := o.deleteAll(ctx, names); err != nil {
		return err
	}
	return a.delete(ctx, folder)
}
