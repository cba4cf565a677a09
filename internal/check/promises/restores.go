package promises

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// A restorer keeps an archive through the faults, and records what comes back from it.
type restorer struct {
	*nemesis
	archive  string
	archiver *service
	// The times from first to last can be restored. They are on the history's clock.
	first, last int64
}

// keepRestoring goes on until the faults end. stop then switches over to a standby.
func (n *nemesis) keepRestoring(faults context.Context) (stop func() error, _ error) {
	if !n.load.options.Restores {
		return func() error { return nil }, nil
	}
	r := &restorer{nemesis: n, archive: filepath.Join(n.dir, "archive"), last: math.MaxInt64}
	r.archiver = n.startService("backup", r.archive, "--follow", "--full-every", "25s")
	said, err := r.archiver.await("and all changes since")
	if err == nil {
		r.first, err = r.timeIn(said)
	}
	if err != nil {
		return nil, errors.Join(err, r.archiver.stop(syscall.SIGKILL))
	}
	var group errgroup.Group
	group.Go(func() error { return r.keepRewinding(faults) })
	if n.load.options.Mixed {
		group.Go(func() error { return r.keepCopying(faults) })
	}
	group.Go(func() error {
		for w := n.load.newWorker(-1); ; {
			if err := steps(r.promoteOrphan(w), r.restoreToTime(w)); err != nil || !rest(faults, w.options.Rest) {
				return err
			}
			r.archiver.signal(syscall.SIGKILL)
		}
	})
	return func() error {
		return errors.Join(steps(group.Wait, n.healed, r.switchOver, r.restoreToTime(n.load.newWorker(-2))), r.archiver.stop(syscall.SIGKILL))
	}, nil
}

var asOf = regexp.MustCompile(`as of (\S+Z)`)

// timeIn returns the time that a command has printed.
func (r *restorer) timeIn(output []byte) (int64, error) {
	match := asOf.FindSubmatch(output)
	if match == nil {
		return 0, fmt.Errorf("no time in %q", output)
	}
	at, err := time.Parse(time.RFC3339, string(match[1]))
	return int64(at.Sub(r.load.began)), err
}

func (r *restorer) wall(at int64) string {
	return r.load.began.Add(time.Duration(at)).UTC().Truncate(time.Millisecond).Format(time.RFC3339Nano)
}

// around allows for times in milliseconds, and for less than a wrong clock's error, which the cluster must correct.
func (r *restorer) around(at int64) span {
	slack := int64(max(2*time.Millisecond, r.load.options.nodeClockError()*3/4))
	return span{at - slack, at + slack}
}

// restoreToTime aims at the middle of a commit over several partitions, and prefers a slow one, which a fault may have met.
func (r *restorer) restoreToTime(w *worker) step {
	return func() error {
		at, longest := min(w.now(), r.last), int64(0)
		commits := slices.DeleteFunc(slices.Clone(w.allSpanning()), func(c *call) bool {
			return c.Kind != commitCall || c.Start < r.first || c.End > r.last || !c.mayHaveRun()
		})
		for range min(len(commits), pick(w, []int{1, 20})) {
			if c := pick(w, commits); c.End-c.Start > longest {
				at, longest = c.Start+w.random.Int64N(c.End-c.Start), c.End-c.Start
			}
		}
		return r.operator.withSpare(archiveSpare, func(spare *cluster) error {
			command := []string{"restore", r.archive, "--at", r.wall(at)}
			// The archive may have yet to reach the time.
			if _, err := spare.persist(append(command, "--check-only")...); err != nil {
				return err
			}
			if _, err := spare.toolWithin(3*patience, command...); err != nil {
				return err
			}
			return r.load.inspect(spare, viaTime, r.around(at))
		})
	}
}

// withStandby gives use a cluster that follows the archive.
func (r *restorer) withStandby(use func(standby *cluster, follower *service) error) error {
	return r.operator.withSpare(archiveSpare, func(standby *cluster) error {
		follower := standby.startService("restore", r.archive, "--follow")
		_, err := follower.await("and follows the archive")
		if err == nil {
			err = use(standby, follower)
		}
		return errors.Join(err, follower.stop(syscall.SIGKILL))
	})
}

// promoteOrphan lets a standby crash and fall behind, and opens it without the archive while it is catching up.
func (r *restorer) promoteOrphan(w *worker) step {
	wait := func(most int) { time.Sleep(time.Duration(w.random.IntN(most)) * time.Millisecond) }
	return func() error {
		return r.withStandby(func(standby *cluster, follower *service) error {
			if wait(2000); w.chance(50) {
				kill(standby.nodes...)
				if err := errors.Join(standby.start(standby.nodes[0]), standby.awaitWhole(r.ctx)); err != nil {
					return err
				}
			}
			follower.signal(syscall.SIGSTOP)
			wait(4000)
			follower.signal(syscall.SIGCONT)
			if wait(150); w.chance(70) {
				follower.signal(syscall.SIGSTOP)
			}
			output, err := standby.toolWithin(3*patience, "promote", "--without-archive", "--accept-loss")
			if err != nil {
				return err
			}
			// What it was about to write must change nothing now.
			follower.signal(syscall.SIGCONT)
			at, err := r.timeIn(output)
			if err != nil {
				return err
			}
			return r.load.inspect(standby, viaOrphan, r.around(at))
		})
	}
}

// switchOver follows the manual, which promises that no write is lost.
func (r *restorer) switchOver() error {
	return r.withStandby(func(standby *cluster, _ *service) error {
		// The archive ends at some time after the freeze.
		r.last = r.around(r.load.now()).from
		return steps(r.operator.insistOn(freezeCall), func() error { return r.archiver.stop(syscall.SIGTERM) }, func() error {
			if _, err := standby.toolWithin(3*patience, "promote", r.archive); err != nil {
				return err
			}
			return r.load.inspect(standby, viaStandby, span{r.load.now(), r.load.now()})
		}, r.operator.demandCeded, r.operator.insistOn(thawCall, "--take-back"))
	})
}

// copyAt copies a partition as of a time within the cluster, and returns the copy's name.
func (r *restorer) copyAt(at int64, partition string) (name string, err error) {
	// A run that fails may have made its copy all the same, and the next needs an empty partition.
	_, err = r.persistWith(func() []string {
		name = r.load.nameOfCopy()
		return []string{"restore", r.archive, "--at", r.wall(at), "--partition", partition, "--as", name}
	}, "has nothing of a partition") // that copy is empty, and is judged so
	return name, err
}

// keepCopying records one busy partition after another as of a recent time, until the faults end.
func (r *restorer) keepCopying(faults context.Context) error {
	w := r.load.newWorker(-6)
	return repeatUntil(faults, w.options.Rest, func() error {
		p, at := w.partitionToCopy(), max(r.around(r.first).to, w.now()-w.random.Int64N(int64(30*time.Second)))
		name, err := r.copyAt(at, p.name)
		if err != nil {
			return err
		}
		return r.operator.inspectCopy(p, name, viaCopy, r.around(at))
	})
}

func restoreNeeds(o *Options) []string {
	if !o.Restores {
		return nil
	}
	return []string{viaTime, viaStandby, viaOrphan, rewinds}
}
