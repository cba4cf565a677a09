package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/progress"
	"example.com/catena/internal/storage/store"
)

// aim is what a restore from an archive is for. Its shards keep it as the restore's name.
type aim struct {
	archive string
	base    uint64
	// before is past the time of every record that is wanted, or zero for a standby.
	before int64
	// latest says that no time was asked for.
	latest bool
}

const aimFormat, latestSuffix = "archive %s %d %d", " latest"

func (a aim) String() string {
	name := fmt.Sprintf(aimFormat, a.archive, a.base, a.before)
	if a.latest {
		name += latestSuffix
	}
	return name
}

// boundAt returns zero for the zero time.
func boundAt(at time.Time) int64 {
	if at.IsZero() {
		return 0
	}
	return max(at.UnixMilli(), 0) + 1
}

// choose returns the backup from which a time is reached, with the entry that passes it. A bound of zero becomes the latest,
// unless the archive shows that the cluster went on after that.
func (a *Archive) choose(ctx context.Context, before int64) (b base, end *entry, _ int64, err error) {
	limit := before
	if limit == 0 {
		limit = changes.Now
	}
	b, end, gap, err := a.reachedBase(ctx, limit)
	if err != nil {
		return b, nil, 0, err
	}
	switch leap, leapt := end.leapOver(before); {
	case before == 0 && gap:
		return b, nil, 0, fmt.Errorf("the archive goes on after a gap, and has no full backup since; wait for `catena backup --follow` to finish one, or give up the later writes with --at %s", lastInstant(end.Through))
	case before == 0:
		return b, end, end.Through, nil
	case before > end.Through && gap:
		return b, nil, 0, fmt.Errorf("the archive has a gap from %s until its next full backup", lastInstant(end.Through))
	case before > end.Through:
		return b, nil, 0, fmt.Errorf("the archive reaches only to %s", lastInstant(end.Through))
	case leapt:
		return b, nil, 0, fmt.Errorf("the cluster's time leapt from %s to %s, as when most of its clocks are ahead, so no time in between can be told from another; `catena changes` prints the time of each write",
			lastInstant(leap.From), lastInstant(leap.Until))
	}
	if i := slices.IndexFunc(end.Blurs, func(b blur) bool { return b.spoils(before) }); i >= 0 {
		return b, nil, 0, fmt.Errorf("the archive lacks large values that were replaced before it had them; choose a time up to %s, or from %s on",
			lastInstant(end.Blurs[i].From), lastInstant(end.Blurs[i].Until))
	}
	return b, end, before, nil
}

// reachedBase returns the newest backup before a time, and what reach does. An index that has lost its newest entries
// may end before a backup's cut, and then an older one is taken.
func (a *Archive) reachedBase(ctx context.Context, limit int64) (b base, end *entry, gap bool, _ error) {
	last, err := a.lastNumber(ctx)
	if err != nil {
		return b, nil, false, err
	}
	var passed error
	for cutBefore := limit; ; {
		if b, err = a.baseBefore(ctx, cutBefore); err != nil {
			return b, nil, false, err
		} else if b.manifest == nil && limit == changes.Now {
			return b, nil, false, cmp.Or(passed, fmt.Errorf("the archive %v has no finished full backup yet", a.Target))
		} else if b.manifest == nil {
			return b, nil, false, cmp.Or(passed, fmt.Errorf("the archive %v has no full backup from %s or earlier", a.Target, lastInstant(cutBefore)))
		}
		cutBefore = int64(b.manifest.shardTime())
		end, gap, err = a.reach(ctx, b.number, b.number+1, limit)
		if short := b.number >= last && errors.Is(err, fs.ErrNotExist); !short && (err != nil || end.Through > cutBefore) {
			return b, end, gap, err
		}
		why := fmt.Errorf("the archive has lost the entries that reach %v; as a plain backup, that restores the state as of %s", a.baseOptions(b.number).Target, lastInstant(cutBefore+1))
		fmt.Fprintf(a.Progress, "passing over a full backup: %v\n", why)
		passed = cmp.Or(passed, why)
	}
}

// noteGap tells whoever has accepted a loss that the cluster went on after the gap.
func (a *Archive) noteGap(end *entry, gap bool) {
	if gap {
		fmt.Fprintf(a.Progress, "the archive goes on after a gap, so this state lacks the writes after %s; a restore into a new cluster has them once there is a later full backup\n", lastInstant(end.Through))
	}
}

// Check reads all that a restore to a time needs, or to the latest if that is zero. It returns the time.
func (a *Archive) Check(ctx context.Context, at time.Time) (string, error) {
	b, end, before, err := a.choose(ctx, boundAt(at))
	if err != nil {
		return "", err
	}
	defer a.borrow(ctx, b.number).end(ctx)
	needed := b.upTo(before)
	if err := a.prove(ctx, b.number, end.Number, needed); err != nil {
		return "", err
	}
	if _, err := Check(ctx, a.baseOptions(b.number)); err != nil {
		return "", err
	}
	choose := func(e *entry) ([]section, error) { return needed.sectionsOf(e), nil }
	return lastInstant(before), a.walk(ctx, b.number, end.Number, choose, func(content []byte) error {
		return eachRecord(content, func(*changes.Record) error { return nil })
	})
}

// beginReplay returns the aim of the restore that the shards have begun, if there is one: from this archive, or from any if that is nil.
func (c *Cluster) beginReplay(ctx context.Context, o Options, a *Archive) (r *replay, begun aim, _ error) {
	r = &replay{restore: c.newRestore(&reading{Options: o}), archive: a, stride: entriesInRound}
	r.laterDecisions = r.replayDecisions
	err := c.eachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		if int(shard) >= len(r.origins) {
			return nil
		}
		var answer restoreAnswer
		err := c.post(ctx, client, shard, nil, &answer)
		r.origins[shard] = answer.Origin
		return err
	})
	for _, o := range r.origins {
		name, _ := splitName(o)
		found := aim{latest: strings.HasSuffix(name, latestSuffix)}
		if _, err := fmt.Sscanf(name, aimFormat, &found.archive, &found.base, &found.before); err == nil && (a == nil || found.archive == a.ID) {
			begun = found
		}
	}
	if err == nil {
		err = r.includeAdded(ctx)
	}
	return r, begun, err
}

func (r *replay) takeUp(ctx context.Context, to aim) error {
	if r.name, r.base = to.String(), (base{number: to.base}); to.before == 0 {
		r.staging = stagingPartitions(r.ID, r.Settings.Shards)
	}
	return r.survey(ctx)
}

// loadBase loads a full backup into the shards that may lack some of it.
func (r *replay) loadBase(ctx context.Context) error {
	// A standby outlives its backup.
	if !slices.ContainsFunc(r.origins, func(o store.Origin) bool { return o.Replayed.From == 0 }) {
		return r.rejoin(ctx)
	}
	if err := r.chooseBase(ctx); err != nil {
		return err
	}
	from, err := beginReading(ctx, r.archive.baseOptions(r.base.number))
	if err != nil {
		return err
	}
	if err := from.checkLevel(r.newest().Level); err != nil {
		return err
	}
	r.Target, r.manifest, r.base.manifest = from.Target, from.manifest, from.manifest
	if r.loaded = slices.ContainsFunc(r.origins, func(o store.Origin) bool { return o.Replayed.To == 0 }); !r.loaded {
		return r.rejoin(ctx)
	}
	begin, err := r.prepare(ctx)
	if err != nil {
		return err
	}
	return unfinished(r.fill(ctx, begin))
}

// advanceVisibly is advance with notes of its progress.
func (r *replay) advanceVisibly(ctx context.Context, before int64, last uint64) error {
	stop := progress.Show(r.Progress, func() string {
		if reached := r.reached.Load(); reached > 0 {
			return "replayed up to " + lastInstant(reached)
		}
		return "replaying the first changes"
	})
	defer stop()
	return r.advance(ctx, before, last)
}

// open ends the restore at the point that the shards have.
func (r *replay) open(ctx context.Context) error {
	return r.finish(ctx, func(shard cluster.ShardID) store.Record {
		return &store.FinishReplay{Backup: r.nameIn(shard), At: r.origins[shard].Replayed.ReplayPoint}
	})
}

// RestoreAt fills an empty cluster with the state at a time, or at the archive's latest if that is zero. It returns the time.
// It carries on where the same call has stopped.
func (c *Cluster) RestoreAt(ctx context.Context, a *Archive, at time.Time) (string, error) {
	r, to, err := c.beginReplay(ctx, a.Options, a)
	if err != nil {
		return "", err
	}
	defer r.http.CloseIdleConnections()
	var (
		b   base
		end *entry
	)
	begun := r.count(store.Restoring) > 0
	switch before := boundAt(at); {
	case to.archive != "" && to.before == 0 && begun:
		return "", errors.New("the cluster is a standby of this archive; `catena promote` opens it")
	case to.before > 0 && (before == 0 && to.latest || before == to.before):
		if b, err = a.readBase(ctx, to.base); err == nil {
			end, _, err = a.reach(ctx, to.base, to.base+1, to.before)
		}
	case to.before > 0 && begun:
		return "", fmt.Errorf("the cluster holds an unfinished restore to another time; finish it with --at %s, or take a new cluster", lastInstant(to.before))
	default:
		b, end, before, err = a.choose(ctx, before)
		to = aim{a.ID, b.number, before, at.IsZero()}
	}
	if err == nil {
		err = r.checkLevelOf(ctx, end)
	}
	if err == nil {
		err = r.takeUp(ctx, to)
	}
	if err != nil {
		return "", err
	}
	loan := a.borrowFor(ctx, string(c.ID), b.number)
	defer loan.leave()
	if err := a.prove(ctx, b.number, end.Number, b.upTo(to.before)); err != nil {
		return "", err
	} else if err := r.loadBase(ctx); err != nil {
		return "", err
	} else if err := r.advanceVisibly(ctx, to.before, end.Number); err != nil {
		return "", unfinished(err)
	} else if err := r.open(ctx); err != nil {
		return "", unfinished(err)
	}
	loan.end(ctx)
	return lastInstant(to.before), nil
}
