package engine

import (
	"errors"
	"fmt"
	"slices"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/record"
)

// tidy removes what an earlier run has left in a shard's folder, and returns the database's number.
func (e *Env) tidy(shardDir string) (int, error) {
	if err := durable.MakeDir(e.FS, shardDir); err != nil {
		return 0, err
	}
	// The process may have died between a rename and its sync.
	if err := durable.SyncDir(e.FS, shardDir); err != nil {
		return 0, err
	}
	numbers, err := e.findDatabases(shardDir)
	if err != nil {
		return 0, err
	}
	for ; len(numbers) > 1; numbers = numbers[1:] {
		if err := e.checkReplaces(shardDir, numbers[0], numbers[1]); err != nil {
			return 0, err
		}
		if err := e.removeDatabase(e.databaseDir(shardDir, numbers[0])); err != nil {
			return 0, err
		}
	}
	if err := e.removeCopies(shardDir); err != nil {
		return 0, err
	}
	return numbers[0], durable.MakeDir(e.FS, e.databaseDir(shardDir, numbers[0]))
}

// findDatabases returns, in order, the numbers of the folders that hold a file of a database, or else the first number.
func (e *Env) findDatabases(shardDir string) (numbers []int, _ error) {
	names, err := databaseFolders.List(e.FS, shardDir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		dir := e.FS.PathJoin(shardDir, name)
		files, err := databaseFiles.List(e.FS, dir)
		if err != nil {
			return nil, err
		}
		if len(files) > 0 {
			numbers = append(numbers, databaseFolders.Number(name))
		} else if err := databaseFiles.Vacate(e.FS, dir); err != nil {
			return nil, err
		}
	}
	if len(numbers) == 0 {
		return []int{1}, nil
	}
	slices.Sort(numbers)
	return numbers, nil
}

// checkReplaces fails unless an Install that was cut short can have left both databases. The
// second then has the next number, is sound, and reaches as far as the first, if that is sound too.
func (e *Env) checkReplaces(shardDir string, old, next int) error {
	oldDir, nextDir := e.databaseDir(shardDir, old), e.databaseDir(shardDir, next)
	rivals := fmt.Errorf("both %s and %s hold a database, and neither is known to replace the other; move the one that is a copy out of the data folder", oldDir, nextDir)
	if next != old+1 {
		return rivals
	}
	had, err := e.reach(oldDir)
	if err != nil && !disk.IsCorrupt(err) {
		return err
	}
	has, err := e.reach(nextDir)
	if disk.IsCorrupt(err) || err == nil && has < had {
		return rivals
	}
	return err
}

// reach returns the last entry of a database, and changes nothing. One that is not complete counts as corrupt.
func (e *Env) reach(dir string) (last cluster.Seq, _ error) {
	mode, err := e.judge(dir)
	if err != nil {
		return 0, err
	}
	if mode == disk.Create {
		return 0, disk.ErrCorrupt
	}
	err = e.inspect(dir, func(_ *disk.DB, m record.Meta) error {
		last = m.Position.Seq
		return nil
	})
	return last, err
}

// removeDatabase is durable, so no crash leaves two whose numbers are further apart than one.
func (e *Env) removeDatabase(dir string) error {
	if err := databaseFiles.Vacate(e.FS, dir); err != nil {
		return err
	}
	// A file that could not be removed must not pass for a database.
	parent := e.FS.PathDir(dir)
	if left, _ := databaseFiles.List(e.FS, dir); len(left) > 0 {
		if err := e.FS.Rename(dir, e.erasedDir(parent)); err != nil {
			return err
		}
	}
	return durable.SyncDir(e.FS, parent)
}

func (e *Env) removeCopies(shardDir string) error {
	erased, err := erasedFolders.List(e.FS, shardDir)
	for _, name := range erased {
		err = errors.Join(err, databaseFiles.Vacate(e.FS, e.FS.PathJoin(shardDir, name)))
	}
	return errors.Join(err, scratchFolders.Remove(e.FS, shardDir))
}
