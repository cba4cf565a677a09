package group

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/release"
)

const (
	logName  = "raft.log"
	lockName = "LOCK"
	// trailingEntries stay in memory behind a snapshot, so that a follower who
	// is only a moment behind is not sent the whole state.
	trailingEntries = 64
)

// position names a Raft entry, and orders logs as an election does.
type position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

func (p position) before(q position) bool {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index)) < 0
}

// standing is what a member's disk says about it.
type standing struct {
	// Charter is nil while the folder is empty.
	Charter *Charter `json:"charter,omitempty"`
	Term    uint64   `json:"term"`
	Last    position `json:"last"`
	// Committed is the last roster known to be committed, and Logged the last in the log.
	Committed Roster `json:"committed"`
	Logged    Roster `json:"logged"`
	// Pinned is the level that a program must know to open the folder.
	Pinned release.Level `json:"pinned,omitzero"`
}

// unseated reports whether the log was kept for an earlier seat than the one that roster has at this address.
// The others went on without that seat, so the log may have entries where they have committed different ones.
func (s standing) unseated(address string, roster Roster) bool {
	return s.Logged.id(address) != 0 && s.Logged.id(address) < roster.id(address)
}

// disk is a member's folder, with a copy in memory that Raft reads. One
// goroutine writes; standing may be called from any, and shows a term or an
// entry only once it is synced. After a failed write the disk must not be used.
type disk struct {
	dir  string
	fs   vfs.FS
	lock io.Closer
	// file is open for appending, once the folder has a log.
	file   vfs.File
	memory *raft.MemoryStorage
	hard   raftpb.HardState
	// rosters holds the snapshot's roster, and then those in the log.
	rosters []loggedRoster
	// writes counts the changes to the folder that are under way.
	writes atomic.Int32
	// wantedPin is the release.Level that the next rewrite pins. Any goroutine may raise it.
	wantedPin atomic.Uint32

	mu  sync.Mutex
	now standing
}

type loggedRoster struct {
	index uint64
	Roster
}

func openDisk(fsys vfs.FS, dir string, logger *slog.Logger) (*disk, error) {
	if err := durable.MakeDir(fsys, dir); err != nil {
		return nil, err
	}
	lock, err := durable.LockFolder(fsys, dir, lockName)
	if err != nil {
		return nil, fmt.Errorf("lock the folder %s, which another process may be using: %w", dir, err)
	}
	d := &disk{dir: dir, fs: fsys, lock: lock, memory: raft.NewMemoryStorage()}
	if err := d.load(logger); err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

func (d *disk) load(logger *slog.Logger) error {
	path := filepath.Join(d.dir, logName)
	file, err := durable.ReadFile(d.fs, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	c, dropped, err := decodeLog(file)
	if errors.Is(err, errFormat) {
		return fmt.Errorf("read %s: %w", path, err)
	} else if err != nil {
		return fmt.Errorf("read %s: %w; with an empty folder, this member would copy the state from the others", path, err)
	}
	d.wantedPin.Store(uint32(c.pinned))
	if dropped > 0 {
		logger.Warn("cut a torn or damaged end off the Raft log", "bytes", dropped)
	}
	// Writing it afresh also syncs whatever the last run left in the page cache.
	return d.install(c)
}

func (d *disk) close() {
	if d.file != nil {
		_ = d.file.Close()
	}
	_ = d.lock.Close()
}

func (d *disk) standing() standing {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.now
}

// adopt gives the folder the log with which its cluster began, in place of any that it has.
func (d *disk) adopt(charter Charter) error {
	d.memory = raft.NewMemoryStorage()
	return d.install(&contents{charter: charter, snapshot: charter.firstSnapshot(), hard: raftpb.HardState{Term: 1, Commit: 1}})
}

// save stores what Raft asks for in one Ready.
func (d *disk) save(hard raftpb.HardState, entries []raftpb.Entry, snapshot raftpb.Snapshot) error {
	if raft.IsEmptyHardState(hard) {
		hard = d.hard
	}
	if !raft.IsEmptySnap(snapshot) {
		return d.install(&contents{charter: *d.standing().Charter, snapshot: snapshot, hard: hard, entries: entries})
	}
	if hard == d.hard && len(entries) == 0 {
		return nil
	}
	d.writes.Add(1)
	defer d.writes.Add(-1)
	if _, err := d.file.Write(appendProgress(nil, hard, entries)); err != nil {
		return err
	}
	if raft.MustSync(hard, d.hard, len(entries)) {
		if err := d.file.Sync(); err != nil {
			return err
		}
	}
	return d.remember(d.standing().Charter, hard, entries)
}

// install replaces both the file and the memory.
func (d *disk) install(c *contents) error {
	roster, _, err := decodeSnapshot(c.snapshot.Data)
	if err != nil {
		return err
	}
	if err := d.rewrite(c); err != nil {
		return err
	}
	if err := d.memory.ApplySnapshot(c.snapshot); err != nil {
		return err
	}
	d.rosters = []loggedRoster{{c.snapshot.Metadata.Index, roster}}
	return d.remember(&c.charter, c.hard, c.entries)
}

// remember brings the memory level with what was just written.
func (d *disk) remember(charter *Charter, hard raftpb.HardState, entries []raftpb.Entry) error {
	d.hard = hard
	if err := errors.Join(d.memory.SetHardState(hard), d.memory.Append(entries)); err != nil {
		return err
	}
	for _, e := range entries {
		for d.rosters[len(d.rosters)-1].index >= e.Index {
			d.rosters = d.rosters[:len(d.rosters)-1]
		}
		if e.Type == raftpb.EntryConfChangeV2 {
			_, roster, err := decodeChange(e, d.rosters[len(d.rosters)-1].Roster)
			if err != nil {
				return err
			}
			d.rosters = append(d.rosters, loggedRoster{e.Index, roster})
		}
	}
	now := standing{Charter: charter, Term: hard.Term, Pinned: d.standing().Pinned}
	for _, r := range d.rosters {
		now.Logged = r.Roster
		if r.index <= hard.Commit {
			now.Committed = r.Roster
		}
	}
	// The memory fails only for an index outside it.
	now.Last.Index, _ = d.memory.LastIndex()
	now.Last.Term, _ = d.memory.Term(now.Last.Index)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.now = now
	return nil
}

// compact replaces the entries up to index with a snapshot.
func (d *disk) compact(index uint64, members raftpb.ConfState, data []byte) error {
	snapshot, err := d.memory.CreateSnapshot(index, &members, data)
	if errors.Is(err, raft.ErrSnapOutOfDate) {
		return nil
	} else if err != nil {
		return err
	}
	if first, _ := d.memory.FirstIndex(); index >= first+trailingEntries {
		if err := d.memory.Compact(index - trailingEntries); err != nil {
			return err
		}
	}
	return d.rewriteFrom(snapshot)
}

// rewriteFrom replaces the file with the memory's snapshot and the entries after it.
func (d *disk) rewriteFrom(snapshot raftpb.Snapshot) (err error) {
	now := d.standing()
	c := &contents{charter: *now.Charter, snapshot: snapshot, hard: d.hard}
	if index := snapshot.Metadata.Index; index < now.Last.Index {
		if c.entries, err = d.memory.Entries(index+1, now.Last.Index+1, math.MaxUint64); err != nil {
			return err
		}
	}
	return d.rewrite(c)
}

// rewrite replaces the file atomically, and keeps it open.
func (d *disk) rewrite(c *contents) error {
	d.writes.Add(1)
	defer d.writes.Add(-1)
	path := filepath.Join(d.dir, logName)
	file, err := d.fs.Create(path+durable.TempSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if d.file != nil {
		_ = d.file.Close()
	}
	d.file, c.pinned = file, release.Level(d.wantedPin.Load())
	if _, err := file.Write(c.encode()); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := d.fs.Rename(path+durable.TempSuffix, path); err != nil {
		return err
	}
	if err := durable.SyncDir(d.fs, d.dir); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.now.Pinned = c.pinned
	return nil
}
