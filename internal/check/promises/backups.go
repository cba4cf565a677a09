package promises

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// Two spare clusters can run at once.
const (
	backupSpare = iota
	archiveSpare
)

// withSpare gives use a new cluster that awaits a restore.
func (n *nemesis) withSpare(number int, use func(*cluster) error) error {
	spare, err := n.startSpare(n.ctx, filepath.Join(n.dir, fmt.Sprint("spare", number)), n.load.options.Port+ownPorts+number*sparePorts)
	if err != nil {
		return err
	}
	defer kill(spare.everyone()...)
	return errors.Join(use(spare), spare.crashed())
}

// keepBackingUp checks one backup after the other, and in a mixed run exports
// in between, until stop is called. A fault may make any backup fail, so stop may add one.
func (n *nemesis) keepBackingUp() (stop func() error) {
	round := []step{n.checkBackup}
	if n.load.options.Mixed {
		round = append(round, n.checkExport)
	}
	stopBackups := background(n.ctx, func(ctx context.Context) error {
		return repeatUntil(ctx, max(300*time.Millisecond, n.load.options.Rest), func() error { return steps(round...) })
	})
	return func() error {
		if err := stopBackups(); err != nil || n.load.judged.has(viaBackup) {
			return err
		}
		return n.checkBackup()
	}
}

func (n *nemesis) checkBackup() error {
	l, files := n.load, filepath.Join(n.dir, "backup")
	if err := os.RemoveAll(files); err != nil {
		return err
	}
	began := l.now()
	if _, err := n.tool("backup", files); err != nil {
		l.logf("%.300v", err)
		return nil
	}
	ran := span{began, l.now()}
	return n.withSpare(backupSpare, func(spare *cluster) error {
		if _, err := spare.toolWithin(3*patience, "restore", files); err != nil {
			return err
		}
		return l.inspect(spare, viaBackup, ran)
	})
}
