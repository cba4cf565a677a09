package wal

import (
	"errors"
	"fmt"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// Read returns a shard's consecutive entries from span.First, synced or not.
// It stops at a gap and before about maxBytes, but returns at least one entry
// if the first is held. It waits for the disk. The caller owns the payloads.
//
// Entries that turn out to be damaged or unreadable are lost, and no others: the log no longer
// gives them, and tells their shard through Losses. The next Open has the unreadable ones again.
func (l *Log) Read(id cluster.ShardID, span cluster.Span, maxBytes int) ([]cluster.Entry, error) {
	for {
		runs, err := l.findRuns(id, span)
		if err != nil {
			return nil, err
		}
		entries, failed, err := l.readRuns(id, runs, maxBytes)
		if !errors.Is(err, ErrDamaged) {
			return entries, err
		}
		losses, err := l.sift(id, failed)
		if err != nil {
			return nil, err
		}
		l.mu.Lock()
		l.shards[id].loseLocked(failed, losses)
		l.mu.Unlock()
	}
}

// findRuns returns the runs that follow each other from span.First. They are
// taken at one moment, so they belong to one history.
func (l *Log) findRuns(id cluster.ShardID, span cluster.Span) (index, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.shards[id]
	if l.err != nil || s == nil {
		return nil, l.err
	}
	runs, next := s.index.within(span), span.First
	for i, r := range runs {
		if r.First != next || r.unread {
			return runs[:i].frozen(), nil
		}
		next = r.Last + 1
	}
	return runs.frozen(), nil
}

// frozen returns a copy that can be used without the log's lock.
func (x index) frozen() index {
	runs, tracks := slices.Clone(x), make([]track, len(x))
	for i, r := range x {
		tracks[i] = *r.track
		runs[i].track = &tracks[i]
	}
	return runs
}

// readRuns also returns the run on which it failed.
func (l *Log) readRuns(id cluster.ShardID, runs index, budget int) (entries []cluster.Entry, _ run, err error) {
	for _, r := range runs {
		for more := true; more; {
			before, source := len(entries), l.newReader(r.file)
			entries, budget, err = readRun(source, id, r, budget, entries, func(rec record) cluster.Entry { return rec.Entry })
			if err := errors.Join(err, source.close()); err != nil {
				return nil, r, err
			}
			if budget <= 0 {
				return entries, run{}, nil
			}
			more = entries[len(entries)-1].Seq < r.Last
			r.First += cluster.Seq(len(entries) - before)
		}
	}
	return entries, run{}, nil
}

func damage(f *file, what string) error { return fmt.Errorf("%w: %s: %s", ErrDamaged, f.name(), what) }
