package promises

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena"
)

// The ways in which a state comes back from the archive.
const (
	viaTime    = "restore to a time"
	viaStandby = "standby"
	viaOrphan  = "standby without its archive"
)

// A restorer keeps an archive through the faults, and records what comes back from it.
type restorer struct {
	*nemesis
	archive  string
	archiver *service
	// The times from first to last can be restored. They are on the history's clock.
	first, last int64
}

// keepRestoring goes on until stop, which needs a cluster without faults.
func (n *nemesis) keepRestoring() (stop func() error, _ error) {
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
	faults, cancel := context.WithCancel(n.ctx)
	var group errgroup.Group
	group.Go(func() error { return r.keepRewinding(faults) })
	group.Go(func() error {
		for w := n.load.newWorker(-1); ; {
			if err := steps(r.promoteOrphan(w), r.restoreToTime(w)); err != nil || faults.Err() != nil {
				return err
			}
			r.archiver.signal(syscall.SIGKILL)
		}
	})
	return func() error {
		cancel()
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

// withSpare gives use a new cluster that awaits a restore.
func (r *restorer) withSpare(use func(*cluster) error) error {
	spare, err := r.startSpare(r.ctx, filepath.Join(r.dir, "restored"), r.load.options.Port+ownPorts+sparePorts)
	if err != nil {
		return err
	}
	defer kill(spare.everyone()...)
	return errors.Join(use(spare), spare.crashed())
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
		return r.withSpare(func(spare *cluster) error {
			command := []string{"restore", r.archive, "--at", r.wall(at)}
			// The archive may have yet to reach the time.
			if _, err := spare.persist(append(command, "--check-only")...); err != nil {
				return err
			}
			if _, err := spare.toolWithin(3*patience, command...); err != nil {
				return err
			}
			return r.inspect(spare, viaTime, r.around(at))
		})
	}
}

// withStandby gives use a cluster that follows the archive.
func (r *restorer) withStandby(use func(standby *cluster, follower *service) error) error {
	return r.withSpare(func(standby *cluster) error {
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
			output, err := standby.toolWithin(3*patience, "promote", "--without-archive")
			if err != nil {
				return err
			}
			// What it was about to write must change nothing now.
			follower.signal(syscall.SIGCONT)
			at, err := r.timeIn(output)
			if err != nil {
				return err
			}
			return r.inspect(standby, viaOrphan, r.around(at))
		})
	}
}

// switchOver follows the manual, which promises that no write is lost.
func (r *restorer) switchOver() error {
	return r.withStandby(func(standby *cluster, _ *service) error {
		// The archive ends at some time after the freeze.
		r.last = r.around(r.load.now()).from
		return steps(r.insistOn(freezeCall), func() error { return r.archiver.stop(syscall.SIGTERM) }, func() error {
			if _, err := standby.toolWithin(3*patience, "promote", r.archive); err != nil {
				return err
			}
			return r.inspect(standby, viaStandby, span{r.load.now(), r.load.now()})
		}, r.insistOn(thawCall))
	})
}

// inspect records all that a restored cluster has of the workload, and what it knows of the IDs that were used nearest to its time.
func (r *restorer) inspect(restored *cluster, via string, at span) error {
	l := r.load
	route, err := l.dial(restored.addresses()[0], false)
	if err != nil {
		return err
	}
	defer route.client.Close()
	ctx, cancel := context.WithTimeout(r.ctx, 3*patience)
	defer cancel()
	keep := func(c *call) {
		c.Kind, c.Via, c.Start, c.End, c.Reply = restoredCall, via, at.from, at.to, reply{Outcome: applied}
		l.keep(c)
	}
	writes := map[string][]*call{}
	for _, c := range l.all() {
		if c.hasID() && !strings.HasPrefix(c.ID, noID) {
			writes[c.Partition] = append(writes[c.Partition], c)
		}
	}
	var group errgroup.Group
	group.SetLimit(16)
	for _, p := range l.partitions {
		group.Go(func() error {
			items, err := route.client.ScanAll(ctx, p.name, catena.Range{})
			if err != nil {
				return fmt.Errorf("scan %s in a %s: %w", p.name, via, err)
			}
			c := &call{Partition: p.name, Looks: []look{{Items: itemsOf(items)}}, Recalled: map[string]reply{}}
			for _, write := range nearest(writes[p.name], at.from) {
				peek := write.peek()
				route.send(ctx, peek)
				c.Recalled[write.ID] = peek.Reply
			}
			keep(c)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if read := l.readOfAllSpans(); l.options.Spans > 0 {
		if route.send(ctx, read); !read.final() {
			return fmt.Errorf("a %s answers %v", via, read)
		}
		keep(read)
	}
	l.logf("%s: has the state of %v", via, time.Duration(at.from))
	l.judged.count(via)
	return nil
}

// nearest returns the few calls that began closest to a time.
func nearest(calls []*call, at int64) []*call {
	distance := func(c *call) int64 { return max(c.Start-at, at-c.Start) }
	slices.SortFunc(calls, func(a, b *call) int { return int(distance(a) - distance(b)) })
	return calls[:min(len(calls), 12)]
}

func restoreNeeds(o *Options) []string {
	if !o.Restores {
		return nil
	}
	return []string{viaTime, viaStandby, viaOrphan, rewinds}
}
