package take

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"syscall"
	"time"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/sleep"
)

// The command that writes an archive keeps looking whether its latest time can be restored. If not, it stops
// telling the nodes so, and takes a full backup. That makes no gap, since a standby may have what was lost.

const (
	// auditPause is the least time between two audits. A long audit is followed by auditRest times as long a pause, up to the longest.
	auditPause        = 10 * time.Second
	auditRest         = 9
	longestAuditPause = 6 * time.Hour
)

// auditor remembers the values that it has proved, so that it reads no changes twice.
type auditor struct {
	base, proved uint64
	values       format.Proof
}

// An audit checks what leads from a backup to an entry.
type audit func(ctx context.Context, a *format.Archive, base, last uint64) error

func (f *follower) keepAuditing(ctx context.Context, check audit) {
	for due := (time.Time{}); sleep.For(ctx, format.WaveEvery/10); {
		if began := time.Now(); f.base.Load() > 0 && began.After(due) {
			if err := f.audit(ctx, check); err != nil && ctx.Err() == nil {
				fmt.Fprintf(f.Progress, "the archive cannot be checked for lost files: %v\n", err)
			}
			due = time.Now().Add(min(max(auditPause, auditRest*time.Since(began)), longestAuditPause))
		}
	}
}

// audit gives up the run's newest backup if that no longer leads to the last entry. An error says that it cannot tell.
func (f *follower) audit(ctx context.Context, check audit) error {
	number := f.base.Load()
	if number == 0 {
		return nil
	}
	err := check(ctx, f.Archive, number, f.last.Load().Number)
	if !retry.IsMarkedFinal(err) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
		return err
	}
	// One that has a successor may just have been pruned.
	if f.base.CompareAndSwap(number, 0) {
		f.spoiled.Store(number)
		f.harmed.Store(time.Now().UnixMilli())
		fmt.Fprintf(f.Progress, "the archive's latest time cannot be restored until its next full backup, because %v\n", err)
	}
	return nil
}

// scrub reads every byte, and compares the checksums.
func scrub(ctx context.Context, a *format.Archive, base, last uint64) error {
	// A file that is missing needs no reading to be found.
	if err := new(auditor).check(ctx, a, base, last); err != nil {
		return err
	}
	quiet := a.BaseOptions(base)
	quiet.Progress = io.Discard
	if _, err := control.Check(ctx, quiet); err != nil {
		return err
	}
	return a.EachBatch(ctx, base, last, func(entries []*format.Entry) error {
		byFile := map[string][]format.Section{}
		for _, e := range entries {
			for _, s := range e.Sections {
				byFile[s.File] = append(byFile[s.File], s)
			}
		}
		files := slices.Collect(maps.Values(byFile))
		return parallel.Do(ctx, len(files), retry.ShardsAtOnce, func(ctx context.Context, i int) error {
			return retry.Do(ctx, a.Patience, func() error { return a.CheckFile(ctx, files[i]) })
		})
	})
}

// check reads the manifest and the entries. Of the other files it knows only the sizes.
func (u *auditor) check(ctx context.Context, a *format.Archive, number, last uint64) error {
	b, err := a.ReadBase(ctx, number)
	if err != nil {
		return err
	}
	files := stock{Options: a.Options}
	for _, shard := range b.Manifest.Shards {
		for _, piece := range shard.Pieces {
			if err := files.checkHas(ctx, path.Join(format.Numbered(format.BasesFolder, number), piece.Name), piece.Size); err != nil {
				return err
			}
		}
	}
	if u.base != number {
		*u = auditor{base: number}
	}
	records := b.UpTo(changes.Now)
	return a.EachEntry(ctx, number, last, func(e *format.Entry) error {
		for _, s := range e.Sections {
			if err := files.checkHas(ctx, s.File, s.Offset+s.Size); err != nil {
				return err
			}
		}
		if e.Number <= u.proved {
			return nil
		} else if err := u.values.ReadValues(ctx, a, records, e); err != nil {
			return err
		} else if u.proved = e.Number; e.IsBlurring() {
			return nil
		}
		return u.values.CheckValues()
	})
}

// stock has the listing of the last folder that was asked about. So all files must be older than the first question.
type stock struct {
	format.Options
	folder string
	sizes  map[string]int64
}

func (s *stock) checkHas(ctx context.Context, file string, size int64) (err error) {
	folder, name := path.Split(file)
	if folder != s.folder {
		if s.sizes, err = s.In(folder).List(ctx); err != nil {
			return err
		}
		s.folder = folder
	}
	if s.sizes[name] < size {
		return retry.Final(fmt.Errorf("%s is missing, or cut short", target.Path(s.Target, file)))
	}
	return nil
}
