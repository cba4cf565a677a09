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
func (o *operator) withSpare(number int, use func(*cluster) error) error {
	spare, err := o.startSpare(o.ctx, filepath.Join(o.dir, fmt.Sprint("spare", number)), o.load.options.Port+ownPorts+number*sparePorts)
	if err != nil {
		return err
	}
	defer kill(spare.everyone()...)
	return errors.Join(use(spare), spare.crashed())
}

// keepBackingUp checks one backup after the other, and in a mixed run exports
// in between, until stop is called. A fault may make any backup fail, so stop may add one.
func (o *operator) keepBackingUp() (stop func() error) {
	round := []step{o.checkBackup}
	if o.load.options.Mixed {
		round = append(round, o.checkExport)
	}
	stopBackups := background(o.ctx, func(ctx context.Context) error {
		return repeatUntil(ctx, max(300*time.Millisecond, o.load.options.Rest), func() error { return steps(round...) })
	})
	return func() error {
		if err := stopBackups(); err != nil || o.load.judged.has(viaBackup) {
			return err
		}
		return o.checkBackup()
	}
}

func (o *operator) checkBackup() error {
	l, files := o.load, filepath.Join(o.dir, "backup")
	if err := os.RemoveAll(files); err != nil {
		return err
	}
	began := l.now()
	if _, err := o.tool("backup", files); err != nil {
		l.logf("%.300v", err)
		return nil
	}
	ran := span{began, l.now()}
	return o.withSpare(backupSpare, func(spare *cluster) error {
		if _, err := spare.toolWithin(3*patience, "restore", files); err != nil {
			return err
		}
		return l.inspect(spare, viaBackup, ran)
	})
}
