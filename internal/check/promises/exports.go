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
func (o *operator) export(file string, flags ...string) (ran span, _ error) {
	_, err := o.persistWith(func() []string {
		os.Remove(file) // the command fails if it is still there
		ran.from = o.load.now()
		return append([]string{"export", file}, flags...)
	})
	ran.to = o.load.now()
	return ran, err
}

// checkExport records what a new cluster has after the import of everything.
func (o *operator) checkExport() error {
	return o.withImport(func(spare *cluster, ran span) error { return o.load.inspect(spare, viaExport, ran) })
}

// withImport exports everything, and imports it into a new cluster for one use.
func (o *operator) withImport(use func(spare *cluster, exported span) error) error {
	file := filepath.Join(o.dir, "all.jsonl")
	ran, err := o.export(file)
	if err != nil {
		return err
	}
	return o.withImportOf([]string{file}, func(spare *cluster) error { return use(spare, ran) })
}

func (o *operator) withImportOf(files []string, use func(spare *cluster) error) error {
	return o.withSpare(backupSpare, func(spare *cluster) error {
		if _, err := spare.persist("thaw", "--without-restore"); err != nil {
			return err
		}
		for i, file := range files {
			// Only the first finds a new cluster.
			if _, err := spare.persist("import", file, fmt.Sprint("--merge=", i > 0)); err != nil {
				return err
			}
		}
		return use(spare)
	})
}

// keepImporting copies one partition after another within the cluster, so that imports too meet moves and faults.
func (o *operator) keepImporting(ctx context.Context) error {
	w, file := o.load.newWorker(-5), filepath.Join(o.dir, "partition.jsonl")
	return repeatUntil(ctx, w.options.Rest, func() error {
		p, name := w.partitionToCopy(), w.nameOfCopy()
		ran, err := o.export(file, "--partition", p.name)
		if err != nil {
			return err
		}
		if _, err := o.persist("import", file, "--partition", name); err != nil {
			return err
		}
		return o.inspectCopy(p, name, viaImport, ran)
	})
}

func (w *worker) partitionToCopy() *partition {
	return pick(w, slices.Concat(w.partitions[:hotPartitions], w.names, w.names, w.large, w.saves[:2]))
}

func (l *workload) nameOfCopy() string { return fmt.Sprint(ownPrefix, "copy-", l.tags.Add(1)) }

// inspectCopy records what a partition of the cluster has as a copy of p, and then empties it.
func (o *operator) inspectCopy(p *partition, name, via string, at span) error {
	l := o.load
	if err := l.newInspection(l.clients[0], via, at).partition(p, name); err != nil {
		return err
	}
	l.logf("%s: %s has the state of %v", via, p.name, time.Duration(at.from))
	l.judged.count(via)
	_, err := o.persist("clear", name)
	return err
}
