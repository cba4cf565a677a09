package promises

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// export writes a new file, and returns when the command that succeeded ran.
func (n *nemesis) export(file string, flags ...string) (ran span, _ error) {
	_, err := n.persistWith(func() []string {
		os.Remove(file) // the command fails if it is still there
		ran.from = n.load.now()
		return append([]string{"export", file}, flags...)
	})
	ran.to = n.load.now()
	return ran, err
}

// checkExport records what a new cluster has after the import of everything.
func (n *nemesis) checkExport() error {
	file := filepath.Join(n.dir, "all.jsonl")
	ran, err := n.export(file)
	if err != nil {
		return err
	}
	return n.withSpare(backupSpare, func(spare *cluster) error {
		if _, err := spare.persist("thaw", "--without-restore"); err != nil {
			return err
		}
		if _, err := spare.persist("import", file); err != nil {
			return err
		}
		return n.load.inspect(spare, viaExport, ran)
	})
}

// keepImporting copies one partition after another within the cluster, so that imports too meet moves and faults.
func (n *nemesis) keepImporting(ctx context.Context) error {
	w, file := n.load.newWorker(-5), filepath.Join(n.dir, "partition.jsonl")
	return repeatUntil(ctx, w.options.Rest, func() error {
		p, name := w.partitionToCopy(), w.nameOfCopy()
		ran, err := n.export(file, "--partition", p.name)
		if err != nil {
			return err
		}
		if _, err := n.persist("import", file, "--partition", name); err != nil {
			return err
		}
		return n.inspectCopy(p, name, viaImport, ran)
	})
}

func (w *worker) partitionToCopy() *partition {
	return pick(w, slices.Concat(w.partitions[:hotPartitions], w.names, w.names, w.large, w.saves[:2]))
}

func (l *workload) nameOfCopy() string { return fmt.Sprint(ownPrefix, "copy-", l.tags.Add(1)) }

// inspectCopy records what a partition of the cluster has as a copy of p, and then empties it.
func (n *nemesis) inspectCopy(p *partition, name, via string, at span) error {
	l := n.load
	if err := l.newInspection(l.clients[0], via, at).partition(p, name); err != nil {
		return err
	}
	l.logf("%s: %s has the state of %v", via, p.name, time.Duration(at.from))
	l.judged.count(via)
	_, err := n.persist("clear", name)
	return err
}
