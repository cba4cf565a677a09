package restore

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/load"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// A replay goes in rounds. Each brings some shards from one time to a later one, at which the archive has a whole state.
// So no shard is ever past a time that all can reach. A round's records and their order follow from its times
// and its entries, so a count and a bookmark say where to resume, and a failure costs at most reading one round again.

// sectionsInJob bounds the links of a job, as MostPieceLimit does its bytes.
const sectionsInJob = 64

// replay is one run of a restore from an archive.
type replay struct {
	*restore
	archive *format.Archive
	base    format.Base
	// loaded says that this run has seen to the backup's rows, and so knows how many are due.
	loaded bool
	// phase is what the shards must have.
	phase record.Phase
	Consent
	// stoppedShort says that a promotion has given up the rest of the archive.
	stoppedShort bool
	// staging has each shard's partition for that, in a standby.
	staging [][]byte
	// stride is how many entries a round takes, unless its end needs more.
	stride uint64
	// reached is where the last round began, and probed when a standby last asked its shards where they are.
	reached atomic.Int64
	probed  time.Time
}

var errPromoted = retry.Final(errors.New("the standby is being promoted"))

// advance brings every shard to a time that is in no blur, and that the entries up to last have passed.
func (r *replay) advance(ctx context.Context, before int64, last uint64) error {
	for done, unsure := false, false; !done; {
		err := r.Persist(ctx, func() (err error) {
			if unsure {
				err = r.everywhere(ctx, nil)
			}
			if err == nil {
				done, err = r.round(ctx, before, last)
			}
			unsure = err != nil
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// pointOf returns where a shard's next or unfinished round begins. Its Entry is a plain number.
func (r *replay) pointOf(shard int) record.ReplayPoint {
	p := r.origins[shard].Replayed.ReplayPoint
	p.Entry, p.Count = max(bookmarkOf(p).next, r.base.Number+1), 0
	return p
}

// laggards returns the shards that are furthest back, and the time to which they should come next at most.
func (r *replay) laggards(before int64) (shards []cluster.ShardID, point record.ReplayPoint, limit int64, _ error) {
	for i, o := range r.origins {
		p := r.pointOf(i)
		switch {
		case o.Stage != record.Empty && o.Replayed.Phase != r.phase:
			return nil, point, 0, errPromoted
		case o.Stage == record.Empty || o.Replayed.To == 0 && !r.loaded || p.From == 0 && r.base.Manifest == nil:
			return nil, point, 0, load.ErrLostRecords(cluster.ShardID(i))
		case p.From >= before:
		case shards == nil || p.From < point.From:
			shards, point = []cluster.ShardID{cluster.ShardID(i)}, p
		case p.From == point.From && p.To == point.To:
			// One that has ended a round without the archive has kept an earlier entry.
			shards, point.Entry = append(shards, cluster.ShardID(i)), max(point.Entry, p.Entry)
		}
	}
	if point.To > point.From {
		return shards, point, point.To, nil
	}
	// They meet the others again at the next point that one of those has.
	limit = before
	for _, o := range r.origins {
		for _, time := range [...]int64{o.Replayed.From, o.Replayed.To} {
			if time > point.From {
				limit = min(limit, time)
			}
		}
	}
	return shards, point, limit, nil
}

// window returns a round's end, and the entries that have its records.
func (r *replay) window(ctx context.Context, chain *format.Proof, p record.ReplayPoint, limit int64, last uint64) (to int64, entries []*format.Entry, _ error) {
	least := p.From + 1
	if p.To > p.From {
		least = limit
	} else if p.From == 0 {
		least = int64(r.base.Manifest.ShardTime()) + 1
	}
	for after := p.Entry - 1; to < least; after = entries[len(entries)-1].Number {
		if after >= last {
			return 0, nil, load.ErrMoved
		}
		more, err := r.archive.Entries(ctx, chain, after, min(after+r.stride, last))
		if err != nil {
			return 0, nil, err
		}
		// A round stops short of a higher level, so that the next begins with the refusal.
		for i, e := range more {
			if err := r.checkLevelOf(ctx, e); err != nil && (i == 0 || min(more[i-1].Through, limit) < least) {
				return 0, nil, err
			} else if err != nil {
				more = more[:i]
				break
			}
		}
		entries = append(entries, more...)
		to = min(entries[len(entries)-1].Through, limit)
	}
	return to, entries[:slices.IndexFunc(entries, func(e *format.Entry) bool { return e.Through >= to })+1], nil
}

func (r *replay) checkLevelOf(ctx context.Context, e *format.Entry) error {
	if e.Level > r.Newest().Level {
		r.Refresh(ctx)
	}
	if err := r.Newest().Level.Allows("what this archive has from after its cluster's upgrade", e.Level); err != nil {
		return retry.Final(err)
	}
	return nil
}

// round reports whether none was needed.
func (r *replay) round(ctx context.Context, before int64, last uint64) (done bool, _ error) {
	shards, p, limit, err := r.laggards(before)
	if err != nil {
		return false, err
	} else if len(shards) == 0 {
		r.reached.Store(before)
		return true, nil
	}
	if r.reached.Store(p.From); r.staging != nil && p.From > 0 && r.furthest() > before {
		// Another command has begun a longer round, and a shorter one would delete what that has staged.
		return true, nil
	}
	if ended, err := r.endUnsealed(ctx, shards, p.From, limit); ended || err != nil {
		return false, err
	}
	records, entries, err := r.provenWindow(ctx, p, limit, last)
	if err != nil {
		return false, err
	}
	to, newest := records.Before, entries[len(entries)-1]
	after := bookmark{newest.Number + 1, sealOf(newest)}
	sections, floors := map[cluster.ShardID][]format.Section{}, map[cluster.ShardID][]format.Floor{}
	for _, e := range entries {
		if slices.ContainsFunc(e.Sections, func(s format.Section) bool { return s.Latest >= to }) {
			after.next = min(after.next, e.Number)
		}
		for _, s := range records.SectionsOf(e) {
			for _, shard := range r.targetsIn(s.HashRange) {
				sections[shard] = append(sections[shard], s)
			}
		}
	}
	for _, f := range records.Floors {
		for _, shard := range r.targetsIn(f.HashRange) {
			floors[shard] = append(floors[shard], f)
		}
	}
	// Before the end of its first round a standby has no state to fall back on.
	stages, amid := r.staging != nil && p.From > 0 && to > r.furthest(), bookmark{p.Entry, sealOf(newest)}
	if stages {
		amid.seal = after.seal
	}
	p.To, p.Entry = to, amid.stored()
	end := record.ReplayPoint{From: to, To: to, Entry: after.stored()}
	// As in Expiry.edge, the command's clock keeps shard times that were all ahead from spoiling the restore.
	edge := ids.Millis(max(min(to-1, time.Now().UnixMilli())-newest.Window.Milliseconds(), 0))
	// Every step has the loss, so no shard has taken or staged a record without it.
	var lost ids.Millis
	if r.Newest().Level >= release.Level3 {
		lost = ids.Millis(newest.Losses.At(to))
	}
	if err := r.noteCheck(ctx, ids.Millis(min(newest.Losses.Unchecked, to))); err != nil {
		return false, err
	}
	pass := func(stages bool) error {
		return parallel.Do(ctx, len(shards), r.Parallel, func(ctx context.Context, i int) error {
			j := r.newJob(shards[i], p)
			j.Floors, j.Stages, j.Step.Edge, j.Step.Lost = floors[j.Shard], stages, edge, lost
			return r.replayInto(ctx, sections[j.Shard], end, j)
		})
	}
	if stages {
		if err := pass(true); err != nil {
			return false, err
		}
		// Two commands may have staged different rounds. The first shard decides which one all take.
		first := &load.ReplayBatch{ReplayJob: r.newJob(shards[0], p)}
		first.Pending = first.Step
		if err := first.Send(ctx, r.take, p); err != nil {
			return false, err
		}
		r.origins[shards[0]].Replayed = first.Pending.At
	}
	return false, pass(false)
}

// targetsIn returns the shards that take any of a range, each once.
func (r *replay) targetsIn(hashes cluster.HashRange) (shards []cluster.ShardID) {
	for h := hashes.First; ; h++ {
		at := r.targets.At(h)
		if shards, h = append(shards, at.Shard), at.Last; h >= hashes.Last {
			slices.Sort(shards)
			return slices.Compact(shards)
		}
	}
}

func (r *replay) newJob(shard cluster.ShardID, round record.ReplayPoint) *load.ReplayJob {
	j := &load.ReplayJob{
		Shard: shard, Founders: r.Settings.Shards, Moved: r.targets.Moved, Round: round,
		Step: record.Replay{Backup: r.nameIn(shard), At: r.origins[shard].Replayed, Rows: r.due[shard].Load()},
	}
	if int(shard) < len(r.staging) {
		j.Staging = r.staging[shard]
	}
	return j
}

func (r *replay) replayInto(ctx context.Context, sections []format.Section, end record.ReplayPoint, j *load.ReplayJob) error {
	for j.End == nil {
		j.Sections, j.Links = nil, nil
		for ; len(sections) > 0 && len(j.Sections) < sectionsInJob && j.Size() < protocol.MostPieceLimit; sections = sections[1:] {
			link, err := r.archive.Link(ctx, http.MethodGet, sections[0].File)
			if err != nil {
				return err
			}
			j.Sections, j.Links = append(j.Sections, sections[0]), append(j.Links, link)
		}
		if len(sections) == 0 {
			j.End = &end
		}
		got, err := r.runReplay(ctx, j)
		if err != nil {
			return err
		}
		j.Seen, j.Step.At = got.Seen, got.At
	}
	r.origins[j.Shard].Replayed = j.Step.At
	return nil
}

func (r *replay) runReplay(ctx context.Context, j *load.ReplayJob) (load.Replayed, error) {
	if len(j.Links) == 0 || j.Links[0].URL == "" {
		return j.Run(ctx, func(i int) format.Opener { return r.archive.Opener(j.Sections[i]) }, r.take)
	}
	address, err := r.Head(j.Shard)
	if err != nil {
		return load.Replayed{}, err
	}
	ctx, cancel := r.UntilReplaced(ctx, j.Shard, address)
	defer cancel()
	result, err := r.RunJob(ctx, address, &protocol.Job{Replay: j}, nil)
	return result.Replayed, err
}
