package wal

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
)

// A read that fails says nothing about the bytes. A start that cannot read what it needs goes on with the rest, so that
// a bad sector keeps no node down. But it leaves a bookmark, and removes or recycles no file from before that.
// The first start that can read those files takes up what they hold, as if they had never been away.

// bookmark is an empty file, whose name says all, since its content might be unreadable too.
type bookmark struct {
	// through is the highest number that a file had.
	through uint64
	// witnessed is what the witness said, and run is Options.LastRun.
	witnessed place
	run       cluster.RunID
}

// A release that knows no bookmarks would vouch for a log that has one. The version in the name makes it refuse to start.
const bookmarkFormat = "v2-%012d-%d-%d-%016x.unread"

func (b bookmark) name() string {
	return fmt.Sprintf(bookmarkFormat, b.through, b.witnessed.segment, b.witnessed.offset, uint64(b.run))
}

func parseBookmarkName(name string) (b bookmark, ok bool) {
	_, err := fmt.Sscanf(name, bookmarkFormat, &b.through, &b.witnessed.segment, &b.witnessed.offset, &b.run)
	return b, err == nil && b.name() == name
}

// split returns the files from before the bookmark, and the others. found is in order of number.
func (b bookmark) split(found []*file) (before, after []*file) {
	n, _ := slices.BinarySearchFunc(found, b.through+1, func(f *file, number uint64) int { return cmp.Compare(f.number, number) })
	return found[:n], found[n:]
}

// Unread reports whether files are kept that a start could not read. The log may
// then lack anything that was written up to the end of that run, which was Options.LastRun at the time.
func (l *Log) Unread() (through cluster.RunID, unread bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.bookmarks) == 0 {
		return 0, false
	}
	return l.bookmarks[len(l.bookmarks)-1].run, true
}

// GiveUpUnread lets those files go. The caller has durably forgotten the runs that Unread covers. It waits for the disk.
func (l *Log) GiveUpUnread() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	bookmarks := l.bookmarks
	if err := l.unlocked(func() error { return l.removeBookmarks(bookmarks) }); err != nil {
		return err
	}
	l.bookmarks, l.drafts.kept = nil, nil
	l.callKeeperLocked()
	return nil
}

// keepsLocked reports whether f is from before a bookmark.
func (l *Log) keepsLocked(f *file) bool {
	return len(l.bookmarks) > 0 && f.number <= l.bookmarks[len(l.bookmarks)-1].through
}

// recoverAll returns the log's state, the next segment's number, and the bookmarks that end once that state is durable.
func (l *Log) recoverAll(found []*file, lastRun cluster.RunID) (state *checkpoint, number uint64, ended []bookmark, err error) {
	witnessed, err := l.readWitness()
	if err != nil {
		return nil, 0, nil, err
	}
	slices.SortFunc(l.bookmarks, func(a, b bookmark) int { return cmp.Compare(a.through, b.through) })
	if found, err = l.undoCutShort(found, witnessed); err != nil {
		return nil, 0, nil, err
	}
	state, number, unread, err := l.recoverFrom(found, witnessed)
	if err != nil {
		return nil, 0, nil, err
	}
	if unread {
		b := bookmark{number - 1, witnessed, lastRun}
		f, err := l.fs.Create(l.fs.PathJoin(l.dir, b.name()), "")
		if err != nil {
			return nil, 0, nil, err
		}
		if err := errors.Join(f.Sync(), f.Close(), durable.SyncDir(l.fs, l.dir)); err != nil {
			return nil, 0, nil, err
		}
		l.bookmarks = append(l.bookmarks, b)
	}
	for n := len(l.bookmarks); n > 0 && !unread; n-- {
		b := l.bookmarks[n-1]
		before, _ := b.split(found)
		var old *checkpoint
		if old, _, unread, err = l.recoverFrom(before, b.witnessed); err != nil {
			return nil, 0, nil, err
		}
		if !unread {
			err = l.setAsideLeftOut(old, state, b.run)
			if unread = errors.Is(err, errUnreadable); err != nil && !unread {
				return nil, 0, nil, err
			}
		}
		if !unread {
			state.takeUp(old)
			// The files may be gone altogether.
			state.damaged = state.damaged || len(before) == 0
			ended, l.bookmarks = append(ended, b), l.bookmarks[:n-1]
		}
	}
	if n := len(l.bookmarks); n > 0 {
		l.drafts.kept, number = maps.Clone(l.drafts.all), max(number, l.bookmarks[n-1].through+1)
	}
	return state, number, ended, nil
}

// undoCutShort takes back what a start has done that left a bookmark and did not finish. Nothing has relied on it.
func (l *Log) undoCutShort(found []*file, witnessed place) ([]*file, error) {
	n := len(l.bookmarks)
	if n == 0 {
		return found, nil
	}
	b := l.bookmarks[n-1]
	before, after := b.split(found)
	if witnessed.segment > b.through || slices.ContainsFunc(after, func(f *file) bool { return f.number > b.through+1 }) {
		return found, nil
	}
	for _, f := range after {
		// None may stay, since the next segment takes its number.
		if err := l.fs.RemoveAll(l.path(f)); err != nil {
			return nil, err
		}
	}
	if err := durable.SyncDir(l.fs, l.dir); err != nil {
		return nil, err
	}
	l.bookmarks = l.bookmarks[:n-1]
	return before, l.removeBookmarks([]bookmark{b})
}

// recoverFrom returns what those files hold, and the next number. With unread, that is only what could be read.
func (l *Log) recoverFrom(found []*file, witnessed place) (state *checkpoint, number uint64, unread bool, err error) {
	state, number, cause := l.recoverIntact(found)
	if cause == nil {
		state.damaged = state.end().before(witnessed)
		return state, number, false, nil
	}
	if !errors.Is(cause, ErrDamaged) {
		return nil, 0, false, cause
	}
	if state, unread, err = l.salvage(found); err != nil {
		return nil, 0, false, err
	}
	state.damaged = !errors.Is(cause, errUnreadable)
	return state, found[len(found)-1].number + 1, unread || !state.damaged, nil
}

// takeUp adds what the log held before a bookmark.
func (c *checkpoint) takeUp(old *checkpoint) {
	c.damaged = c.damaged || old.damaged
	same := map[*file]*file{}
	for _, f := range old.files {
		i := slices.IndexFunc(c.files, func(g *file) bool { return g.fileID == f.fileID })
		if i < 0 {
			i, c.files = len(c.files), append(c.files, f)
		} else if g := c.files[i]; g.used > f.used {
			// It has salvaged records from beyond a torn end.
			g.scarred = true
			for _, id := range f.drafts {
				g.refer(id, 0)
			}
		} else {
			*g = *f
		}
		same[f] = c.files[i]
	}
	slices.SortStableFunc(c.files, func(a, b *file) int { return cmp.Compare(a.number, b.number) })
	for id, h := range old.shards {
		for _, r := range h.index {
			r.file, r.table = cmp.Or(same[r.file], r.file), cmp.Or(same[r.table], r.table)
		}
		if later := c.shards[id]; later != nil {
			h.goOnWith(later)
		}
		c.shards[id] = h
	}
}

// goOnWith applies what a shard has done while h could not be read. Until it takes a newer table, it can only have made promises.
func (h *holdings) goOnWith(later *holdings) {
	promised := max(h.history.Promised, later.history.Promised)
	if later.supersedes(h) {
		h.setHistory(later.history)
		for _, r := range later.index {
			h.index.put(r)
		}
		h.reach, h.disowned = max(h.reach, later.reach), later.disowned
	}
	h.history.Promised, h.disowned = promised, h.disowned || later.disowned
	h.memo = newerMemo(h.memo, later.memo)
}
