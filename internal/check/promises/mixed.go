package promises

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// splitAt is a size that the shards of a mixed run pass within seconds.
	splitAt = "6MiB"
	splits  = "shards split"
)

// mix turns on all that --mixed stands for.
func (o *Options) mix() error {
	if !o.Cuts || o.Spans == 0 {
		return errors.New("--mixed needs cuts, and --spans above 0")
	}
	o.Moves, o.Restores, o.ThreeRacks = true, true, true
	o.Large, o.Saves, o.Names, o.Archive = max(o.Large, 1), max(o.Saves, 1), max(o.Names, 2), max(o.Archive, 0)
	return nil
}

func mixedNeeds(o *Options) (needs []string) {
	if o.Names > 0 {
		needs = append(needs, namesUsedAgain, namesTooOld)
	}
	if o.Mixed {
		needs = append(needs, viaExport, viaImport, viaCopy, lateInCopies, forgettings, splits, fedValues)
	}
	return needs
}

// keepMixing runs the commands that only a mixed run has, until the faults end. stop waits for that.
func (n *nemesis) keepMixing(faults context.Context) (stop step) {
	if !n.load.options.Mixed {
		return func() error { return nil }
	}
	return background(faults, func(ctx context.Context) error {
		var group errgroup.Group
		group.Go(func() error { return n.keepForgetting(ctx) })
		group.Go(func() error { return n.operator.keepImporting(ctx) })
		return group.Wait()
	})
}

// repeatUntil runs a step once, and then again after each pause, until it fails or ctx ends.
func repeatUntil(ctx context.Context, pause time.Duration, repeated step) error {
	for {
		if err := repeated(); err != nil {
			return err
		}
		if !rest(ctx, pause) {
			return nil
		}
	}
}

// rest waits, and reports whether ctx has lasted.
func rest(ctx context.Context, length time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
	return ctx.Err() == nil
}

// await fails with the last error of a step that has not succeeded within patience.
func await(condition step) error {
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		if err := condition(); err == nil {
			return nil
		} else if time.Now().After(deadline) {
			return fmt.Errorf("after %v, %w", patience, err)
		}
	}
}

// awaitSplit demands that some shard has split by itself. The faults and the commands
// may have spoiled each try, after which only a node that restarts tries again.
func (n *nemesis) awaitSplit() error {
	logged := func() error {
		for _, p := range n.nodes {
			log, err := os.ReadFile(p.Log)
			if err != nil {
				return err
			}
			for range bytes.Count(log, []byte("a shard is split")) {
				n.load.judged.count(splits)
			}
		}
		if !n.load.judged.has(splits) {
			return errors.New("no shard has split")
		}
		return nil
	}
	if !n.load.options.Mixed || logged() == nil {
		return nil
	}
	return steps(n.blackout, func() error { return await(logged) })
}

// endSplits has the nodes split no more from their next start, so that the last checks meet a cluster that comes to rest.
func (n *nemesis) endSplits() error {
	for _, p := range n.nodes {
		if i := slices.Index(p.Args, splitAt); i >= 0 {
			p.Args[i] = "0"
		}
	}
	return nil
}
