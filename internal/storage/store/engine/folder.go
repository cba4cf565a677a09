package engine

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/files/owned"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/record"
)

// A shard's folder holds its database as "db-N". A snapshot takes the next
// number, so one rename replaces a database. Another erases it.
const (
	databasePrefix = "db-"
	scratchPrefix  = "scratch-"
	erasedPrefix   = "erased-"

	// FormatPrefix begins the name of the file that says a database's format.
	FormatPrefix = "format-"
	// formatFile is in a database's folder once that is complete.
	formatFile = FormatPrefix + "2"
	// FirstFormatFile is its name in a database that has yet to be upgraded.
	FirstFormatFile = FormatPrefix + "1"
	// TaggedFormatFile is its name in one whose meta may have tagged fields, which release 0.5.0 would take for damage.
	TaggedFormatFile = FormatPrefix + "3"
	// DamagedFile is in a database's folder if it cannot be trusted, and says why.
	DamagedFile = "damaged"
)

// randomText matches what rand.Text returns.
const randomText = `[A-Z2-7]{26,}`

var (
	// ShardFolders are named by their shards' numbers.
	ShardFolders    = owned.Matching(owned.Decimal)
	databaseFolders = owned.Matching(databasePrefix + owned.Decimal)
	// The copies of releases before 0.4.0 name no purpose.
	scratchFolders = owned.Matching(scratchPrefix + `([a-z]+-)?` + randomText)
	erasedFolders  = owned.Matching(erasedPrefix + randomText)
	databaseFiles  = owned.Matching(disk.FilePattern + `|(` + FormatPrefix + owned.Decimal + `|` + DamagedFile + `)(` + regexp.QuoteMeta(durable.TempSuffix) + `)?`)
)

func (e *Env) databaseDir(shardDir string, number int) string {
	return e.FS.PathJoin(shardDir, databasePrefix+strconv.Itoa(number))
}

func (e *Env) erasedDir(shardDir string) string {
	return e.FS.PathJoin(shardDir, erasedPrefix+rand.Text())
}

func (e *Env) scratchDir(shardDir string, purpose Purpose) string {
	return e.FS.PathJoin(shardDir, scratchPrefix+string(purpose)+"-"+rand.Text())
}

// examine is judge, and makes a folder that is not complete ready for a new database.
func (e *Env) examine(dir string) (disk.Mode, error) {
	mode, err := e.judge(dir)
	if err == nil && mode == disk.Create {
		// Any files are from a creation that was cut short.
		err = databaseFiles.Remove(e.FS, dir)
	}
	return mode, err
}

// judge says how to open a database's folder, or why that must not be done.
func (e *Env) judge(dir string) (disk.Mode, error) {
	names, err := e.FS.List(dir)
	if err != nil {
		return 0, err
	}
	if slices.Contains(names, DamagedFile) {
		return 0, fmt.Errorf("it was found damaged before: %w", disk.ErrCorrupt)
	}
	if slices.Contains(names, formatFile) || slices.Contains(names, FirstFormatFile) || slices.Contains(names, TaggedFormatFile) {
		return disk.Existing, nil
	}
	for _, name := range names {
		if format, ok := strings.CutPrefix(name, FormatPrefix); ok && !strings.HasSuffix(name, durable.TempSuffix) {
			return 0, fmt.Errorf("the database in %s has format %q, and this version knows only %s to %s", dir, format, FirstFormatFile, TaggedFormatFile)
		}
	}
	if slices.ContainsFunc(names, disk.HoldsData) {
		return 0, fmt.Errorf("the file %s is missing: %w", formatFile, disk.ErrCorrupt)
	}
	return disk.Create, nil
}

// Expect says, before Open, that shardDir has had a database with at least the
// entries up to least. If that is gone or has gone back, the shard is durably
// damaged, rather than opened as a sound but older one.
func (e *Env) Expect(shardDir string, least cluster.Seq) error {
	number, err := e.tidy(shardDir)
	if err != nil {
		return err
	}
	dir := e.databaseDir(shardDir, number)
	// Open meets any error of examine again, and knows which ones are damage.
	switch mode, examineErr := e.examine(dir); {
	case examineErr != nil:
	case mode == disk.Create:
		err = fmt.Errorf("the database is gone: %w", disk.ErrCorrupt)
	case least > 0:
		// Pebble takes a bad record for the end of its manifest. If it opened the
		// database for writing, it would delete the tables that the rest describes.
		err = e.expectEntry(dir, least)
	}
	if !disk.IsCorrupt(err) {
		return err
	}
	e.logger.Error("a database cannot be trusted", "dir", dir, "cause", err)
	return e.markDamaged(dir, err)
}

// expectEntry fails unless a start would find that entry in the database in dir.
func (e *Env) expectEntry(dir string, least cluster.Seq) error {
	return e.inspect(dir, func(_ *disk.DB, m record.Meta) error {
		if m.Position.Seq < least {
			return fmt.Errorf("the database ends at entry %d, but it had reached entry %d: %w", m.Position.Seq, least, disk.ErrCorrupt)
		}
		return nil
	})
}

// markDamaged leaves no file for a block that cannot be read. Such a block gives no
// wrong answer and may be readable at the next start, which may matter to the last copy.
func (e *Env) markDamaged(dir string, cause error) error {
	if durable.Unreadable(cause) {
		return nil
	}
	return durable.ReplaceFile(e.FS, e.FS.PathJoin(dir, DamagedFile), []byte(cause.Error()+"\n"))
}

func (e *Env) markComplete(dir string) error {
	return durable.ReplaceFile(e.FS, e.FS.PathJoin(dir, formatFile), nil)
}

// markTagged raises the format of a complete database. It may be repeated.
func (e *Env) markTagged(dir string) error {
	err := e.FS.Rename(e.FS.PathJoin(dir, formatFile), e.FS.PathJoin(dir, TaggedFormatFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(e.FS, dir)
}

// AttachSnapshot puts a snapshot in the place of the database, atomically. detach must close that one.
func (s *Tenant) AttachSnapshot(snapshot *Snapshot, detach func() error, start Starter) error {
	e, old := s.env, s.Database()
	if snapshot.Position.Seq > 0 && snapshot.shard != s.ID {
		return fmt.Errorf("the snapshot is of shard %d, not of shard %d", snapshot.shard, s.ID)
	}
	if err := detach(); err != nil {
		return err
	}
	if err := e.FS.Rename(snapshot.dir, e.databaseDir(s.dir, old.number+1)); err != nil {
		return err
	}
	if err := durable.SyncDir(e.FS, s.dir); err != nil {
		return err
	}
	if err := s.attach(old.number+1, start); err != nil {
		return err
	}
	return e.removeDatabase(old.Dir)
}

// EraseFolder deletes what the engine has made there. The database must be closed.
func (s *Tenant) EraseFolder() error {
	e := s.env
	// Any other database in the folder would take the place of the erased one.
	number, err := e.tidy(s.dir)
	if err != nil {
		return err
	}
	erased := e.erasedDir(s.dir)
	if err := e.FS.Rename(e.databaseDir(s.dir, number), erased); err != nil {
		return err
	}
	if err := durable.SyncDir(e.FS, s.dir); err != nil {
		return err
	}
	if err := databaseFiles.Vacate(e.FS, erased); err != nil {
		return err
	}
	if err := scratchFolders.Vacate(e.FS, s.dir); err != nil {
		return err
	}
	return durable.SyncDir(e.FS, e.FS.PathDir(e.FS.PathJoin(s.dir)))
}
