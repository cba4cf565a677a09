package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/load"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// restore is one run of a restore.
type restore struct {
	*control.Cluster
	*control.Reading
	// name is what the shards know the restore by.
	name    string
	http    *http.Client
	flight  *load.Flight
	targets cluster.Owners
	// origins has each founder's, as of the last step that all took. In a refill the added shards follow: see includeAdded.
	origins    []record.Origin
	bystanders []bool
	// names has the shards that know the restore by a variant, and laterBase is the full backup that takes the place of a pruned one, or zero.
	names     map[cluster.ShardID]string
	laterBase uint64
	// checked is the last time that noteCheck has told.
	checked ids.Millis
	// due counts the backup's records that belong to each shard, in the files that have been read.
	due []atomic.Uint64
	// These are for a refill. laterDecisions is set if an archive is replayed after the backup, leftOut has the ranges that cannot be filled,
	// and gained those that each shard must claim.
	laterDecisions func(context.Context, []*cross.Decision) ([]*cross.Decision, error)
	leftOut        []cluster.HashRange
	gained         map[cluster.ShardID][]cluster.HashRange
}

// Restore fills an empty cluster from a backup, or carries on where a restore of the same backup stopped.
func Restore(ctx context.Context, c *control.Cluster, o format.Options) (*format.Manifest, error) {
	o.Patience = c.Patience
	from, err := control.BeginReading(ctx, o)
	if err != nil {
		return nil, err
	}
	if err := from.CheckLevel(c.Newest().Level); err != nil {
		return nil, err
	}
	r := newRestore(c, from)
	defer r.http.CloseIdleConnections()
	r.name = r.Manifest.Checksum
	if err := r.survey(ctx); err != nil {
		return nil, err
	}
	begin, err := r.prepare(ctx)
	if err != nil {
		return nil, err
	}
	if err = r.fill(ctx, begin); err == nil {
		// The shard itself counts its records, at the entry that opens it.
		err = r.finish(ctx, func(shard cluster.ShardID) record.Record {
			return &record.FinishRestore{Backup: r.nameIn(shard), Rows: r.due[shard].Load()}
		})
	}
	return r.Manifest, unfinished(err)
}

// survey notes the shards' origins, and fails unless this restore can begin or go on.
func (r *restore) survey(ctx context.Context) error {
	r.origins, r.bystanders = r.origins[:r.Settings.Shards], nil
	err := r.everywhere(ctx, nil)
	if err == nil {
		err = r.includeAdded(ctx)
	}
	resharded := len(r.due) != r.targets.Founders || len(r.targets.Moved) > 0
	switch {
	case resharded && (errors.As(err, new(takenError)) || err == nil && r.count(record.Empty) == len(r.origins)):
		return errors.New("the cluster has been resharded; a restore needs a new one, so start that with the shards that you want, or reshard it afterwards")
	case err == nil && r.count(record.Restored) == len(r.origins):
		return errors.New("the cluster is not empty: the restore of this backup into it has finished")
	case err != nil:
		return err
	}
	return r.route(ctx)
}

func newRestore(c *control.Cluster, from *control.Reading) *restore {
	status := c.Newest()
	if _, shared := from.Target.(target.Shared); shared {
		from.Delegate(c)
	}
	return &restore{
		Cluster: c, Reading: from, http: c.Network.HTTPClient(), flight: load.NewFlight(),
		targets: status.Owners(), origins: make([]record.Origin, c.Settings.Shards), due: make([]atomic.Uint64, len(status.Shards)),
	}
}

// prepare checks the backup, and returns the first step.
func (r *restore) prepare(ctx context.Context) (*record.BeginRestore, error) {
	begin, err := firstStep(r.Manifest, r.Settings.IDWindow)
	if err != nil {
		return nil, err
	}
	if r.Newest().Level >= release.Level3 {
		// A cluster below that level does this when it is upgraded.
		begin.Earliest = r.Manifest.Carried().EarliestAfter(r.Manifest.Level)
	}
	begin.Backup = r.name
	return begin, r.Check(ctx, r.isLoaded)
}

// unfinished says what to do about the error of a restore that has begun.
func unfinished(err error) error {
	if _, taken := errors.AsType[takenError](err); err == nil || taken {
		return err
	}
	return fmt.Errorf("%w\nThe restore is not finished. Run the same command again, and it carries on from here", err)
}

func (r *restore) fill(ctx context.Context, begin *record.BeginRestore) error {
	if r.count(record.Restoring) > 0 {
		fmt.Fprintln(r.Progress, "carrying on with an unfinished restore of this backup")
	}
	if done := r.count(record.Restored); done > 0 {
		fmt.Fprintf(r.Progress, "%d of %d shards have this backup already, and keep all that was written to them since\n", done, len(r.origins))
	}
	decisions, err := r.forgottenDecisions(ctx)
	if err != nil {
		return err
	}
	// The first shard decides between two restores that begin at once.
	if _, err := r.take(ctx, 0, begin); err != nil {
		return err
	} else if err := r.everywhere(ctx, begin); err != nil {
		return err
	}
	if err := r.noteCheck(ctx, r.Manifest.Carried().Checked); err != nil {
		return err
	}
	if err := r.redecide(ctx, decisions); err != nil {
		return err
	}
	if err := r.keepFrozen(ctx); err != nil {
		return err
	}
	return r.EachSource(ctx, "restored", r.load)
}

// noteCheck tells the shards when the source has last ended one, for the guests that may be imported later.
func (r *restore) noteCheck(ctx context.Context, ended ids.Millis) error {
	if ended <= r.checked || r.Newest().Level < release.Level3 {
		return nil
	}
	err := parallel.Do(ctx, len(r.origins), retry.ShardsAtOnce, func(ctx context.Context, i int) error {
		_, err := r.take(ctx, cluster.ShardID(i), &record.Inherit{Checked: ended})
		return err
	})
	if err == nil {
		r.checked = ended
	}
	return err
}

// takesRows reports whether a shard may lack rows of the backup. One that has replayed a change takes none, which would be older.
func (r *restore) takesRows(shard cluster.ShardID) bool {
	return r.stageOfShard(shard) != record.Restored && r.origins[shard].Replayed.To == 0
}

// isLoaded reports whether earlier runs have loaded all of one of the backup's shards, which then need not be read.
func (r *restore) isLoaded(source cluster.ShardID) bool {
	var loaded uint64
	for i, o := range r.origins {
		if r.takesRows(cluster.ShardID(i)) {
			loaded += o.Loaded[source]
		}
	}
	return loaded > 0 && loaded == r.Manifest.Shards[source].Rows()
}

func (r *restore) load(ctx context.Context, source cluster.ShardID, read *atomic.Int64) error {
	// A shard is a range of hashes, so it overlaps about this many others.
	overlap := len(r.origins)/len(r.Manifest.Shards) + 1
	plan := &load.Plan{
		Backup: r.name, Names: r.names, Source: source, Owners: r.targets,
		BatchSize: min(max(load.BatchMemory/overlap, load.MinBatch), load.MaxBatch), Skip: load.RowCounts{},
	}
	pieces := r.Manifest.PiecesOf(source)
	for i, o := range r.origins {
		if loaded := o.Loaded[source]; loaded > 0 && r.takesRows(cluster.ShardID(i)) {
			plan.Skip[cluster.ShardID(i)] = loaded
		}
	}
	if r.isLoaded(source) {
		plan.Seen, pieces = plan.Skip, nil
		read.Add(r.Manifest.Shards[source].Size)
	} else {
		for shard := range cluster.ShardID(len(r.due)) {
			if !r.takesRows(shard) {
				plan.Skip[shard] = math.MaxUint64
			}
		}
	}
	for _, piece := range pieces {
		seen, err := r.ReadPiece(ctx, source, piece, read, plan, r.take)
		if err != nil {
			return err
		}
		plan.Seen = seen
	}
	for target, rows := range plan.Seen {
		if r.takesRows(target) {
			r.due[target].Add(rows)
		}
	}
	return nil
}

// keepFrozen freezes the shards that are to be filled, if any is or was frozen. One that was emptied has
// lost its freeze too, and would take writes while the old cluster of a cut-over still answers reads.
func (r *restore) keepFrozen(ctx context.Context) error {
	frozen := false
	for i, o := range r.origins {
		frozen = frozen || o.Frozen || o.Switches == 0 && r.LastFrozen(cluster.ShardID(i))
	}
	if !frozen {
		return nil
	}
	fmt.Fprintln(r.Progress, "the cluster is frozen, and what is restored will take no writes until `catena thaw`")
	return parallel.Do(ctx, len(r.origins), retry.ShardsAtOnce, func(ctx context.Context, i int) error {
		before := r.origins[i]
		if before.Frozen || before.Stage == record.Restored {
			return nil
		}
		after, err := r.take(ctx, cluster.ShardID(i), &record.Switch{Kind: record.Freeze, After: before.Switches})
		if err == nil && !after.Frozen {
			err = fmt.Errorf("shard %d: another freeze or thaw is under way", i)
		}
		return err
	})
}

// finish has each shard take the step that opens it.
func (r *restore) finish(ctx context.Context, step func(cluster.ShardID) record.Record) error {
	if err := r.orderClaims(ctx); err != nil {
		return err
	}
	err := parallel.Do(ctx, len(r.origins), retry.ShardsAtOnce, func(ctx context.Context, i int) error {
		_, err := r.take(ctx, cluster.ShardID(i), step(cluster.ShardID(i)))
		return err
	})
	if err == nil {
		// A recovery may have taken a shard back while the others finished.
		err = r.everywhere(ctx, nil)
	}
	if i := slices.IndexFunc(r.origins, func(o record.Origin) bool { return o.Stage != record.Restored }); err == nil && i >= 0 {
		return load.ErrLostRecords(cluster.ShardID(i))
	}
	if err == nil {
		err = r.awaitClaims(ctx)
	}
	return cmp.Or(err, r.errLeftOut())
}

func (r *restore) count(stage record.Stage) (shards int) {
	for _, o := range r.origins {
		if o.Stage == stage {
			shards++
		}
	}
	return shards
}

// firstStep starts the versions above those that the old cluster has issued since the backup, through hundreds of forced
// recoveries or thousands of restarts. The random part keeps two restores of one backup apart. Neither needs a clock.
func firstStep(m *format.Manifest, window time.Duration) (*record.BeginRestore, error) {
	step := m.Carried().Join(record.Carried{Edge: m.Expiry.Edge(window, time.Now())}).BeginRestore()
	if step.Version > math.MaxInt64-cluster.VersionGap*cluster.VersionShare {
		return nil, fmt.Errorf("the backup's versions reach %d, which leaves no room for another restore; use export and import", step.Version)
	}
	step.Version = wire.Version(cluster.Leap(uint64(step.Version), rand.Uint64()))
	return step, nil
}

// everywhere has each shard take a step, or none if it is nil, and notes their origins.
func (r *restore) everywhere(ctx context.Context, step record.Record) error {
	return parallel.Do(ctx, len(r.origins), retry.ShardsAtOnce, func(ctx context.Context, i int) (err error) {
		r.origins[i], err = r.take(ctx, cluster.ShardID(i), step)
		return err
	})
}

// takenError says that the cluster holds something other than this backup.
type takenError struct{ error }

// take is a stepper. It has had patience before it fails.
func (r *restore) take(ctx context.Context, shard cluster.ShardID, step record.Record) (record.Origin, error) {
	switch shared := step.(type) {
	case *record.Redecide:
		// Its home is open, and may be any shard.
		_, err := r.send(ctx, shard, step)
		return record.Origin{}, err
	case *record.BeginRestore:
		own := *shared
		own.Backup, step = r.nameIn(shard), &own
	case *record.StopReplay:
		step = &record.StopReplay{Backup: r.nameIn(shard), Phase: shared.Phase}
	}
	if r.isBystander(shard) {
		return r.origins[shard], nil
	}
	origin, err := r.send(ctx, shard, step)
	switch name, _ := splitName(origin); {
	case err != nil || origin.Stage == record.Empty:
		return origin, err
	case name == r.name && step != nil && origin.Stage == record.Restoring && origin.Backup != r.nameIn(shard):
		return origin, retry.Final(fmt.Errorf("another command has begun to fill shard %d in another way", shard))
	case name == r.name:
		return origin, nil
	}
	holds := "has been written to"
	if origin.Stage == record.Restoring {
		holds = "holds an unfinished restore of another backup"
	}
	return origin, retry.Final(takenError{fmt.Errorf("the cluster is not empty: shard %d %s; a restore needs a new cluster that no client has written to", shard, holds)})
}

// send commits a step, and returns the shard's origin after it.
func (r *restore) send(ctx context.Context, shard cluster.ShardID, step record.Record) (record.Origin, error) {
	payload := record.EncodeStep(step, time.Now())
	var answer protocol.RestoreAnswer
	post := func() error { return r.Post(ctx, r.http, shard, payload, &answer) }
	attempt := post
	if _, loads := step.(*record.LoadRows); loads {
		attempt = func() error { return r.flight.Run(len(payload), post) }
	}
	if err := r.Persist(ctx, attempt); err != nil {
		return record.Origin{}, retry.OutOfPatience(fmt.Errorf("shard %d: %w", shard, err))
	}
	origin := answer.Origin
	if r.Manifest != nil && answer.Newest() < min(r.Manifest.Format, format.BlockFormat) {
		return origin, fmt.Errorf("the backup has format %d, and the head of shard %d knows only format %d; upgrade the cluster", r.Manifest.Format, shard, answer.Newest())
	}
	return origin, nil
}
