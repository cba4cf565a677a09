package promises

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena"
)

// forceRecoveries loses acknowledged writes in each way that an operator can.
// No model could explain that, so it has partitions of its own, outside the history.
func (n *nemesis) forceRecoveries() error {
	// Putting a folder back would take its node off its small disk.
	if !n.load.options.Forced || n.load.options.Disk > 0 {
		return nil
	}
	var trails []*trail
	for i := range 8 * shards {
		trails = append(trails, &trail{client: n.load.clients[i%len(n.load.clients)].client,
			partition: fmt.Sprint(n.load.prefix, "forced-", i), versions: map[catena.Version]bool{}})
	}
	ways := []string{"recover", "destroyed", "accept-loss", "rebuild-membership"}
	for _, i := range n.random.Perm(len(ways)) {
		// A chain can move off the chosen nodes before the blackout, and then nothing is lost.
		err := errNothingLost
		for try := 0; try < 3 && errors.Is(err, errNothingLost); try++ {
			err = n.forceRecovery(ways[i], trails)
		}
		if err != nil {
			return fmt.Errorf("a recovery forced by %s: %w", ways[i], err)
		}
	}
	return nil
}

var errNothingLost = errors.New("the run proves too little: no write was lost")

// forceRecovery brings f members of a chain back from old folders, and goes on without the
// third, which alone has the newest writes. That one returns once the writes have been made again.
func (n *nemesis) forceRecovery(way string, trails []*trail) error {
	chain, err := n.chain()
	if err != nil {
		return err
	}
	absent, old := chain[0], chain[1:]
	each := func(f func(*trail, context.Context) error) step {
		return func() error {
			ctx, cancel := context.WithTimeout(n.ctx, patience)
			defer cancel()
			var group errgroup.Group
			for _, t := range trails {
				group.Go(func() error { return f(t, ctx) })
			}
			return group.Wait()
		}
	}
	var lost []*trail
	findLost := func() error {
		lost = slices.DeleteFunc(slices.Clone(trails), func(t *trail) bool { return !t.lost })
		n.load.logf("%s lost writes in %d partitions", way, len(lost))
		if len(lost) == 0 {
			return steps(n.restart(1, absent), n.healed, func() error { return errNothingLost })
		}
		return nil
	}
	kept := func() error { return n.operator.keptBy(absent, lost) }
	loseService := func() error { return nil }
	if way == "rebuild-membership" {
		loseService = wipe(n.members...)
	}
	return steps(each((*trail).begin), n.load.beginLoss, n.copyBefore(each((*trail).extend), absent, old), n.mayDropParts,
		n.send(syscall.SIGKILL, n.everyone()...), n.load.endLoss, rollBack(old...), loseService, n.restart(50, without(n.everyone(), chain[:1])...),
		n.force(way, absent), n.operator.serving("after "+way), each((*trail).redo), findLost,
		n.restart(1, absent), kept, n.wait(2000), n.send(syscall.SIGKILL, absent), n.restart(1, absent), n.operator.serving("beside a kept copy"), kept,
		n.discardKept, each((*trail).checkGuards))
}

// copyBefore copies the folders of old, and then makes the writes. If a shard has meanwhile moved
// to old and absent alone, no folder that comes back would have any of it, and the try is given up.
func (n *nemesis) copyBefore(writes step, absent *process, old []*process) step {
	return func() error {
		var before, after status
		look := func(into *status) step {
			return func() error {
				return n.operator.awaitStatus("the chains are whole", func(s status) bool { *into = s; return n.whole(s) })
			}
		}
		if err := steps(look(&before), n.keepCopies(old...), n.healed, writes, n.healed, look(&after)); err != nil {
			return err
		}
		for id, shard := range after.Shards {
			returns := func(m struct{ Node string }) bool {
				rolledBack := slices.ContainsFunc(old, func(p *process) bool { return p.Name == m.Node })
				return m.Node != absent.Name && (!rolledBack || id < len(before.Shards) && slices.Contains(before.Shards[id].Members, m))
			}
			if slices.ContainsFunc(shard.Members, returns) {
				continue
			}
			for _, p := range old {
				if err := os.RemoveAll(p.Dir + ".old"); err != nil {
					return err
				}
			}
			return fmt.Errorf("%w, since shard %d moved after the folders were copied", errNothingLost, id)
		}
		return nil
	}
}

// force gives the operator's word that the shards are to go on without a node. If a chain changed
// after the folders were copied, other nodes may prove the loss, and then only accept-loss will do.
func (n *nemesis) force(way string, absent *process) step {
	first := n.operator.awaitDown(absent)
	switch way {
	case "destroyed":
		first = n.operator.order(way, absent)
	case "rebuild-membership":
		first = n.operator.rebuild("--destroyed", []*process{absent})
	}
	return func() error {
		if err := first(); err != nil {
			return err
		}
		// Each accept-loss begins the shard's recovery anew, so it is given once.
		accepted := map[int]bool{}
		return n.operator.awaitStatus("the shards recover", func(s status) bool {
			for id, shard := range s.Shards {
				switch waits := slices.Contains(shard.RecoversWithout, absent.Name); {
				case accepted[id]:
				case waits && way == "recover":
					_, err := n.tool(way, "--without", absent.Name)
					n.load.logf("recover --without %v: %v", absent, err)
					return false
				case waits && way == "accept-loss", strings.Contains(shard.Problem, "accept the loss"):
					_, err := n.tool("accept-loss", fmt.Sprint(id))
					n.load.logf("accept-loss %d: %v", id, err)
					accepted[id] = err == nil
				}
			}
			return !slices.ContainsFunc(s.Shards, func(s shardStatus) bool { return !s.Available })
		})
	}
}

// keptBy demands that the status names p as the keeper of a copy, and that its folder has the lost saves.
func (o *operator) keptBy(p *process, lost []*trail) error {
	err := o.awaitStatus(p.Name+" is said to keep the only copy of acknowledged writes", func(s status) bool {
		return slices.ContainsFunc(s.Shards, func(s shardStatus) bool { return slices.Contains(s.KeptBy, p.Name) }) &&
			slices.ContainsFunc(s.Nodes, func(l processStatus) bool { return l.PID == p.PID() && l.State != "down" })
	})
	if err != nil {
		return err
	}
	// Paused, it cannot move a value from a file that is yet to be searched to one that has been.
	p.Pause()
	defer p.Resume()
	time.Sleep(30 * time.Millisecond) // for system calls in progress
	folder, missing := os.DirFS(p.Dir), slices.Clone(lost)
	err = fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		// What is in a spare file is about to be overwritten.
		if err != nil || entry.IsDir() || strings.HasPrefix(name, "spare/") {
			return err
		}
		content, err := fs.ReadFile(folder, name)
		missing = slices.DeleteFunc(missing, func(t *trail) bool { return bytes.Contains(content, t.doomedSave) })
		return err
	})
	if err == nil && len(missing) > 0 {
		err = fmt.Errorf("no file of %v still has the last save of %s, or of %d more", p, missing[0].partition, len(missing)-1)
	}
	return err
}

// A trail is the writes to one partition through all forced recoveries.
type trail struct {
	client    *catena.Client
	partition string
	// versions are all that a write was ever answered with, lost or not.
	versions map[catena.Version]bool
	// round has the version of the last write before the old folders were copied, and of each since.
	round []catena.Version
	// doomed has the guards on each of those later states, and doomedSave is the last save.
	doomed     [][]catena.Condition
	doomedSave []byte
	lost       bool
	// stale are the guards that have seen a lost write.
	stale []catena.Condition
}

const (
	trailKey    = "t/step"
	trailLength = 4
)

// write commits the step's value, which is the same in every round, so that only versions tell the rounds apart.
func (t *trail) write(ctx context.Context, step int, save []byte) (catena.Version, error) {
	txn := catena.NewTxn(t.partition).WithID(catena.NamedID(fmt.Sprint(len(t.versions)))).Put(trailKey, fmt.Append(nil, step))
	if save != nil {
		txn.Put("save", save)
	}
	result, err := t.client.Commit(ctx, txn)
	if err == nil && t.versions[result.Version] {
		err = fmt.Errorf("%s was given the version %d twice", t.partition, result.Version)
	}
	t.versions[result.Version] = true
	return result.Version, err
}

func (t *trail) begin(ctx context.Context) error {
	version, err := t.write(ctx, -1, nil)
	t.round, t.doomed = []catena.Version{version}, nil
	return err
}

// extend makes the writes that may be lost, and notes the guards of a reader of each.
func (t *trail) extend(ctx context.Context) error {
	for step := range trailLength {
		// A save is random to the last bit, so that it lies in its file as it is.
		t.doomedSave = make([]byte, drafted+4096)
		_, _ = rand.Read(t.doomedSave)
		version, err := t.write(ctx, step, t.doomedSave)
		if err != nil {
			return err
		}
		span := catena.Prefix(trailKey)
		snapshot, err := t.client.Read(ctx, catena.NewQuery(t.partition).Scan(span, 0))
		if err != nil {
			return err
		}
		t.round = append(t.round, version)
		t.doomed = append(t.doomed, []catena.Condition{catena.VersionIs(trailKey, version), catena.RangeUnchanged(span, snapshot.Pages[0].Digest)})
	}
	return nil
}

// redo finds out whether the writes were lost, and makes them again. At no step may a lost state come back.
func (t *trail) redo(ctx context.Context) error {
	value, err := t.client.Get(ctx, t.partition, trailKey)
	if err != nil {
		return err
	}
	survived := slices.Index(t.round, value.Version)
	if survived < 0 {
		return fmt.Errorf("%s came back at version %d, but its copies had one of %d", t.partition, value.Version, t.round)
	}
	t.lost, t.stale = survived < trailLength, append(t.stale, slices.Concat(t.doomed[survived:]...)...)
	for step := range trailLength {
		if _, err := t.write(ctx, step, nil); err != nil {
			return err
		}
		if err := t.checkGuards(ctx); err != nil {
			return err
		}
	}
	return nil
}

// checkGuards demands that each guard that saw a lost write is a conflict, in a read and in a commit.
func (t *trail) checkGuards(ctx context.Context) error {
	for _, guard := range t.stale {
		_, read := t.client.Read(ctx, catena.NewQuery(t.partition).Guard(guard).Get(trailKey))
		txn := catena.NewTxn(t.partition).WithID(catena.NamedID(rand.Text())).Guard(guard).Delete(trailKey)
		_, commit := t.client.Commit(ctx, txn)
		stopped := errors.Is(commit, catena.ErrConflict)
		// A conflict that follows a lost attempt is reported as unknown. Resolve tells whether that attempt was applied.
		if errors.Is(commit, catena.ErrUnknown) {
			_, commit = t.client.Resolve(ctx, t.partition, txn.ID())
			stopped = replyOf(catena.Result{}, commit).Reason == cancelled
			// After an accepted loss it only stops the attempt, and the key tells the rest.
			if errors.Is(commit, catena.ErrTooOld) {
				_, commit = t.client.Read(ctx, catena.NewQuery(t.partition).Guard(catena.Exists(trailKey)).Get(trailKey))
				stopped = commit == nil
			}
		}
		if !errors.Is(read, catena.ErrConflict) || !stopped {
			return fmt.Errorf("in %s, a guard that saw a lost write is no conflict: a read gave %v, and a commit %v",
				t.partition, replyOf(catena.Result{}, read), replyOf(catena.Result{}, commit))
		}
	}
	return nil
}
