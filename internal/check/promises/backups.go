package promises

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const viaBackup = "backup://"

// keepBackingUp checks one backup after the other, until stop is called. A fault may make any of them fail, so stop may add one.
func (n *nemesis) keepBackingUp() (stop func() error) {
	stopBackups := background(n.ctx, func(ctx context.Context) (err error) {
		for ; err == nil && ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
			err = n.checkBackup()
		}
		return err
	})
	return func() error {
		if err := stopBackups(); err != nil || slices.ContainsFunc(n.load.allSpanning(), func(c *call) bool { return c.Via == viaBackup }) {
			return err
		}
		return n.checkBackup()
	}
}

// checkBackup records what a restored backup has as one read of all the partitions that commits span, made while the backup ran.
func (n *nemesis) checkBackup() error {
	dir := filepath.Join(n.dir, "backup")
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o755)); err != nil {
		return err
	}
	l, files := n.load, filepath.Join(dir, "files")
	read := l.readOfAllSpans()
	read.Via, read.Start = viaBackup, l.now()
	if _, err := n.tool("backup", files); err != nil {
		l.logf("%.300v", err)
		return nil
	}
	read.End = l.now()

	restored, err := n.startSpare(n.ctx, filepath.Join(dir, "cluster"), l.options.Port+ownPorts)
	if err != nil {
		return err
	}
	defer kill(restored.everyone()...)
	if _, err := restored.toolWithin(3*patience, "restore", files); err != nil {
		return err
	}
	route, err := l.dial(restored.addresses()[0], false)
	if err != nil {
		return err
	}
	defer route.client.Close()
	ctx, cancel := context.WithTimeout(n.ctx, patience)
	defer cancel()
	if route.send(ctx, read); !read.final() {
		return fmt.Errorf("a restored backup answers %v", read)
	}
	l.keep(read)
	return nil
}
