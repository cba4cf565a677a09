package take

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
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
	adopt := func(b format.Base) {
		if b.Manifest == nil || b.Number < run || b.Number <= f.spoiled.Load() {
			newest, b.Number = 0, 0
		} else {
			newest, taken = int64(b.Manifest.ShardTime()), time.Now()
		}
		f.base.Store(b.Number)
	}
	tend := func() error {
		if f.base.Load() <= f.spoiled.Load() {
			adopt(format.Base{})
		}
		if !known {
			b, err := f.BaseBefore(ctx, changes.Now)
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
			fmt.Fprintf(f.Progress, "the archive has a full backup as of %s, and all changes since\n", format.LastInstant(newest+1))
		}
		if newest == 0 || time.Since(pruned) < pruneEvery {
			return nil
		}
		pruned = time.Now()
		return f.prune(ctx)
	}
	for pause := time.Duration(0); sleep.For(ctx, pause); {
		pause = format.WaveEvery / 10
		if err := tend(); err != nil && ctx.Err() == nil {
			fmt.Fprintf(f.Progress, "the archive's full backup or pruning has failed, and will be tried again: %v\n", err)
			pause, known = retry.ComplainEvery, false
		}
	}
}

// takeBase carries on with the run's unfinished backup, if there is one.
func (f *follower) takeBase(ctx context.Context, last *format.Entry) (format.Base, error) {
	number := last.Number
	numbers, err := f.NumbersIn(ctx, format.BasesFolder)
	if err != nil {
		return format.Base{}, err
	}
	if n := len(numbers); n > 0 && numbers[n-1] >= last.Run && numbers[n-1] > f.spoiled.Load() {
		names, err := f.BaseOptions(numbers[n-1]).List(ctx)
		if err != nil {
			return format.Base{}, err
		} else if _, finished := names[format.ManifestFile]; !finished && names[claimFile] > 0 {
			file, err := f.BaseOptions(numbers[n-1]).Fetch(ctx, claimFile)
			if err != nil {
				return format.Base{}, err
			} else if _, sound := decodeProgress(file); sound {
				number = numbers[n-1]
			}
		}
	}
	o := f.BaseOptions(number)
	o.Vet = f.vetCut
	m, err := Backup(ctx, f.Cluster, o)
	return format.Base{Number: number, Manifest: m}, err
}

// vetCut makes sure that the cut and the archive are of one history. A forced recovery could lose writes that only the
// cut has seen, and the archive would never know. Once that has passed the cut, any such loss is a gap in it.
func (f *follower) vetCut(ctx context.Context, m *format.Manifest) error {
	for began := time.Now(); f.last.Load().Through <= int64(m.ShardTime()); {
		if time.Since(began) > protocol.ShortCutLife/2 || !sleep.For(ctx, format.WaveEvery/10) {
			return errors.New("the archive has not reached the cut in time")
		}
	}
	var places []format.Place
	for i, file := range m.Shards {
		for _, r := range file.Ranges {
			places = append(places, format.Place{Place: changes.Place{HashRange: r, Shard: cluster.ShardID(i), Version: file.Version}})
		}
	}
	return f.Persist(ctx, func() error {
		reads, _, err := f.readAll(ctx, places, 0, true)
		if i := slices.IndexFunc(reads, func(r protocol.PlaceRead) bool { return r.Status != changes.Served }); err == nil && i >= 0 {
			return fmt.Errorf("the feed of shard %d is %v at the cut", places[i].Shard, reads[i].Status)
		}
		return err
	})
}

// prune deletes the backups that were given up, and all that no time within Keep needs.
func (f *follower) prune(ctx context.Context) error {
	var oldest format.Base
	numbers, err := f.NumbersIn(ctx, format.BasesFolder)
	if err == nil && f.Keep > 0 {
		// Neither the cluster's clocks nor the command's can delete anything early on their own.
		oldest, err = f.BaseBefore(ctx, min(f.last.Load().Through, time.Now().UnixMilli())-f.Keep.Milliseconds())
	}
	if err != nil {
		return err
	}
	for i, number := range numbers {
		// A reader may have come while the backup before was deleted.
		borrowed, err := f.SweepLoans(ctx, "")
		if oldest.Number = min(oldest.Number, borrowed); err != nil {
			return err
		} else if i == len(numbers)-1 {
			break
		}
		names, err := f.BaseOptions(number).List(ctx)
		if _, finished := names[format.ManifestFile]; err == nil && (!finished || number < oldest.Number) {
			err = deleteFolder(ctx, f.Archive, format.Numbered(format.BasesFolder, number), names)
		}
		if err != nil {
			return err
		}
	}
	return deleteBefore(ctx, f.Archive, oldest.Number)
}

// deleteBefore deletes the groups of entries that end before one, with their changes.
func deleteBefore(ctx context.Context, a *format.Archive, number uint64) error {
	for _, folder := range []string{format.EntriesFolder, format.ChangesFolder} {
		groups, err := a.NumbersIn(ctx, folder)
		for ; err == nil && len(groups) > 0 && groups[0] < number/format.EntriesInGroup; groups = groups[1:] {
			var names map[string]int64
			if names, err = a.In(format.Numbered(folder, groups[0])).List(ctx); err == nil {
				err = deleteFolder(ctx, a, format.Numbered(folder, groups[0]), names)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteFolder takes a manifest first, so that what a crash leaves is no backup.
func deleteFolder(ctx context.Context, a *format.Archive, folder string, names map[string]int64) error {
	o := a.In(folder)
	if err := o.Delete(ctx, format.ManifestFile); err != nil {
		return err
	}
	if err := o.DeleteAll(ctx, names); err != nil {
		return err
	}
	return a.Delete(ctx, folder)
}
