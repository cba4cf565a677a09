package restore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/load"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/text/progress"
	"example.com/catena/internal/storage/store/record"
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

// CheckArchive reads all that a restore to a time needs, or to the latest if that is zero. It returns the time.
func CheckArchive(ctx context.Context, a *format.Archive, at time.Time) (string, error) {
	b, end, before, err := a.Choose(ctx, format.BoundAt(at))
	if err != nil {
		return "", err
	}
	defer a.Borrow(ctx, b.Number).End(ctx)
	needed := b.UpTo(before)
	if err := a.Prove(ctx, b.Number, end.Number, needed); err != nil {
		return "", err
	}
	if _, err := control.Check(ctx, a.BaseOptions(b.Number)); err != nil {
		return "", err
	}
	choose := func(e *format.Entry) ([]format.Section, error) { return needed.SectionsOf(e), nil }
	return format.LastInstant(before), a.Walk(ctx, b.Number, end.Number, choose, func(content []byte) error {
		return format.EachRecord(content, func(*changes.Record) error { return nil })
	})
}

// beginReplay returns the aim of the restore that the shards have begun, if there is one: from this archive, or from any if that is nil.
func beginReplay(ctx context.Context, c *control.Cluster, o format.Options, a *format.Archive) (r *replay, begun aim, _ error) {
	r = &replay{restore: newRestore(c, &control.Reading{Options: o}), archive: a, stride: format.EntriesInRound}
	r.laterDecisions = r.replayDecisions
	err := c.EachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		if int(shard) >= len(r.origins) {
			return nil
		}
		var answer protocol.RestoreAnswer
		err := c.Post(ctx, client, shard, nil, &answer)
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
	if r.name, r.base = to.String(), (format.Base{Number: to.base}); to.before == 0 {
		r.staging = load.StagingPartitions(r.ID, r.Settings.Shards)
	}
	return r.survey(ctx)
}

// loadBase loads a full backup into the shards that may lack some of it.
func (r *replay) loadBase(ctx context.Context) error {
	// A standby outlives its backup.
	if !slices.ContainsFunc(r.origins, func(o record.Origin) bool { return o.Replayed.From == 0 }) {
		return r.rejoin(ctx)
	}
	if err := r.chooseBase(ctx); err != nil {
		return err
	}
	from, err := control.BeginReading(ctx, r.archive.BaseOptions(r.base.Number))
	if err != nil {
		return err
	}
	if err := from.CheckLevel(r.Newest().Level); err != nil {
		return err
	}
	r.Target, r.Manifest, r.base.Manifest = from.Target, from.Manifest, from.Manifest
	if r.loaded = slices.ContainsFunc(r.origins, func(o record.Origin) bool { return o.Replayed.To == 0 }); !r.loaded {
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
			return "replayed up to " + format.LastInstant(reached)
		}
		return "replaying the first changes"
	})
	defer stop()
	return r.advance(ctx, before, last)
}

// open ends the restore at the point that the shards have.
func (r *replay) open(ctx context.Context) error {
	return r.finish(ctx, func(shard cluster.ShardID) record.Record {
		return &record.FinishReplay{Backup: r.nameIn(shard), At: r.origins[shard].Replayed.ReplayPoint}
	})
}

// RestoreAt fills an empty cluster with the state at a time, or at the archive's latest if that is zero. It returns the time.
// It carries on where the same call has stopped.
func RestoreAt(ctx context.Context, c *control.Cluster, a *format.Archive, at time.Time) (string, error) {
	r, to, err := beginReplay(ctx, c, a.Options, a)
	if err != nil {
		return "", err
	}
	defer r.http.CloseIdleConnections()
	var (
		b   format.Base
		end *format.Entry
	)
	begun := r.count(record.Restoring) > 0
	switch before := format.BoundAt(at); {
	case to.archive != "" && to.before == 0 && begun:
		return "", errors.New("the cluster is a standby of this archive; `catena promote` opens it")
	case to.before > 0 && (before == 0 && to.latest || before == to.before):
		if b, err = a.ReadBase(ctx, to.base); err == nil {
			end, _, err = a.Reach(ctx, to.base, to.base+1, to.before)
		}
	case to.before > 0 && begun:
		return "", fmt.Errorf("the cluster holds an unfinished restore to another time; finish it with --at %s, or take a new cluster", format.LastInstant(to.before))
	default:
		b, end, before, err = a.Choose(ctx, before)
		to = aim{a.ID, b.Number, before, at.IsZero()}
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
	loan := a.BorrowFor(ctx, string(c.ID), b.Number)
	defer loan.Leave()
	if err := a.Prove(ctx, b.Number, end.Number, b.UpTo(to.before)); err != nil {
		return "", err
	} else if err := r.loadBase(ctx); err != nil {
		return "", err
	} else if err := r.advanceVisibly(ctx, to.before, end.Number); err != nil {
		return "", unfinished(err)
	} else if err := r.open(ctx); err != nil {
		return "", unfinished(err)
	}
	loan.End(ctx)
	return format.LastInstant(to.before), nil
}
