// Package folder guards a storage node's data folder. One process uses it at a
// time, it belongs to one node of one cluster, and it lists the runs whose
// writes it still has.
//
// A run stays on the list only while nothing that it synced is known to be
// lost. Every change is durable before its call returns.
package folder

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/text/setting"
)

const (
	identityFile = "identity"
	// identityCopy keeps one bad block from costing the whole folder.
	identityCopy = "identity-copy"
	lockFile     = "LOCK"
)

// Folder is an open, locked data folder. Any goroutine may use it.
type Folder struct {
	fs   vfs.FS
	dir  string
	lock io.Closer

	mu sync.Mutex
	id identity
	// stored repeats id, for readers who cannot wait for a write.
	stored atomic.Pointer[identity]
}

// Open locks dir as the folder of the named node, and creates it if it is
// missing or empty. Call it before opening the log: it forgets the earlier
// runs if their log is gone, which a freshly created log would hide.
func Open(fsys vfs.FS, dir string, name cluster.NodeName) (*Folder, error) {
	f := &Folder{fs: fsys, dir: dir}
	if err := f.open(name); err != nil {
		return nil, fmt.Errorf("data folder %q: %w", dir, err)
	}
	return f, nil
}

func (f *Folder) open(name cluster.NodeName) (err error) {
	if err := durable.MakeDir(f.fs, f.dir); err != nil {
		return err
	}
	if err := f.refuseForeign(); err != nil {
		return err
	}
	if f.lock, err = durable.LockFolder(f.fs, f.dir, lockFile); err != nil {
		return fmt.Errorf("cannot lock it (is another node using it?): %w", err)
	}
	if err := f.load(name); err != nil {
		return errors.Join(err, f.lock.Close())
	}
	return nil
}

// refuseForeign runs before the lock file is made, so that a folder that is
// not ours is left as it was.
func (f *Folder) refuseForeign() error {
	names, err := f.fs.List(f.dir)
	if err != nil || slices.Contains(names, identityFile) || slices.Contains(names, identityCopy) {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if name != lockFile && name != identityFile+durable.TempSuffix && name != "lost+found" {
			return fmt.Errorf("it holds %q but no %q file, so it is not a Catena node's; use an empty folder",
				name, identityFile)
		}
	}
	return nil
}

// readIdentity falls back on the copy if the file is missing or damaged. The copy
// is behind only after a crash in storeLocked, whose change nobody has relied on.
func (f *Folder) readIdentity(name cluster.NodeName) (identity, error) {
	var failures []error
	for _, file := range []string{identityFile, identityCopy} {
		var id identity
		data, err := durable.ReadFile(f.fs, f.path(file))
		if err == nil {
			id, err = decodeIdentity(data)
		}
		switch {
		case err == nil:
			return id, nil
		case errors.Is(err, errDamaged) || durable.Unreadable(err):
			failures = append(failures, fmt.Errorf("file %q: %w", file, err))
		case !errors.Is(err, fs.ErrNotExist):
			return id, fmt.Errorf("file %q: %w", file, err)
		}
	}
	return identity{Node: name}, errors.Join(failures...)
}

func (f *Folder) load(name cluster.NodeName) error {
	id, err := f.readIdentity(name)
	if err != nil {
		return err
	}
	// A folder keeps its name, even one that was read with a comment or quotes around it.
	if id.Node != name && setting.Clean(string(id.Node)) != string(name) {
		return fmt.Errorf("it belongs to node %q, not to %q", id.Node, name)
	}

	logFiles, logErr := f.fs.List(f.LogDir())
	_, shardsErr := f.fs.Stat(f.ShardsDir())
	for _, err := range []error{logErr, shardsErr} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if len(logFiles) == 0 || shardsErr != nil {
		id.Runs = nil
	}
	if err := f.storeLocked(id); err != nil {
		return err
	}
	return errors.Join(durable.MakeDir(f.fs, f.LogDir()), durable.MakeDir(f.fs, f.ShardsDir()))
}

func (f *Folder) storeLocked(id identity) error {
	data, err := id.encode()
	if err != nil {
		return err
	}
	for _, file := range []string{identityFile, identityCopy} {
		if err := durable.ReplaceFile(f.fs, f.path(file), data); err != nil {
			return err
		}
	}
	f.id = id
	f.stored.Store(&id)
	return nil
}

func (f *Folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

// LogDir is the folder of the node's log.
func (f *Folder) LogDir() string { return f.path("log") }

// ShardsDir is the folder of the shards' databases.
func (f *Folder) ShardsDir() string { return f.path("shards") }

// AsideDir is the folder of the entries that have been set aside.
func (f *Folder) AsideDir() string { return f.path("set-aside") }

// Binding says which cluster the folder belongs to, if any yet.
func (f *Folder) Binding() cluster.Binding {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.id.Binding
}

// Node returns the name that the folder has had since its first start.
func (f *Folder) Node() cluster.NodeName {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.id.Node
}

// Bind stores b. The folder belongs to its first cluster for good, and refuses any other.
func (f *Folder) Bind(b cluster.Binding) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.id.Cluster != "" && f.id.Cluster != b.Cluster {
		return fmt.Errorf("data folder %q belongs to cluster %q, not to %q", f.dir, f.id.Cluster, b.Cluster)
	}
	next := f.id
	next.Binding, next.Origins = b, f.id.Origins.After(f.id.Binding, b)
	if f.id.Cluster == "" {
		next.Joined, next.Removals.Version = b.Generation, max(next.Removals.Version, cluster.BeforeAnyMap)
	}
	return f.storeLocked(next)
}

// BeginRun draws a run ID and adds it to the list, which it also returns.
// Unless the log is intact, the earlier runs are forgotten in the same step.
func (f *Folder) BeginRun(logIntact bool) (cluster.RunID, []cluster.RunID, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.id
	if !logIntact {
		next.Runs = nil
	}
	run := cluster.RunID(1 + rand.Uint64N(uint64(cluster.LastRun)))
	next.Runs = append(slices.Clone(next.Runs), run)
	if err := f.storeLocked(next); err != nil {
		return 0, nil, err
	}
	return run, slices.Clone(next.Runs), nil
}

// LastRun returns the newest run of the list, or zero.
func (f *Folder) LastRun() cluster.RunID {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.id.Runs) == 0 {
		return 0
	}
	return f.id.Runs[len(f.id.Runs)-1]
}

// RunsAfter returns those that follow run, which are all if it has been forgotten.
func RunsAfter(runs []cluster.RunID, run cluster.RunID) []cluster.RunID {
	return runs[slices.Index(runs, run)+1:]
}

// ForgetRuns takes the runs up to that one off the list.
func (f *Folder) ForgetRuns(through cluster.RunID) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.id
	next.Runs = RunsAfter(next.Runs, through)
	return f.storeLocked(next)
}

// Close unlocks the folder.
func (f *Folder) Close() error { return f.lock.Close() }
