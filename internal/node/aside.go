package node

import (
	"context"
	"iter"
	"os"
	"slices"
	"sync"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/replication/replica"
)

// asideFiles lists the files of writes that were set aside. A registration must not wait for the disk, and an
// operator may delete a file at any time. So a file is listed from when it is reported until a look no longer finds it.
type asideFiles struct {
	dir string

	mu              sync.Mutex
	found, reported []cluster.AsideFile
}

func (a *asideFiles) list() []cluster.AsideFile {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Concat(a.found, a.reported)
}

// note must come before the service hears of r.
func (a *asideFiles) note(run cluster.RunID, r cluster.Report) {
	if r.SetAside {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.reported = append(a.reported, cluster.AsideFile{Shard: r.Shard, Epoch: r.Epoch, Run: run})
	}
}

func (a *asideFiles) look() {
	a.mu.Lock()
	covered := len(a.reported)
	a.mu.Unlock()
	// Most nodes have no such folder. A file that goes unreported ends no alarm.
	entries, _ := os.ReadDir(a.dir)
	var found []cluster.AsideFile
	for _, entry := range entries {
		if file, ok := cluster.ParseAsideFile(entry.Name()); ok {
			found = append(found, file)
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.found, a.reported = found, a.reported[covered:]
}

// setAside is wal.Options.SetAside.
func (n *node) setAside(file cluster.AsideFile, entries iter.Seq2[cluster.Entry, error]) error {
	err := replica.WriteAside(n.storeFS, n.folder.AsideDir(), file.Shard, file.Name(), entries)
	if err == nil {
		n.logger.Warn("the log can be read again, and entries that the shard has gone on without are set aside", "shard", file.Shard, "file", file.Name())
	}
	return err
}

func watchAside(ctx context.Context, dir string) *asideFiles {
	a := &asideFiles{dir: dir}
	a.look()
	go func() {
		for sleep.For(ctx, time.Second) {
			a.look()
		}
	}()
	return a
}
