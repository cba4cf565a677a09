package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store"
)

var errMoved = errors.New("a shard is no longer where its replay had left it")

// sectionPatience is how long a job tries one section again, since its failure costs the whole round.
// It is short because only the command can renew a link.
const sectionPatience = 2 * time.Second

// replayJob is the replay of some of a round's sections into one shard, by a node or by the command.
type replayJob struct {
	Shard cluster.ShardID
	// These are the restore's targets.
	Founders int
	Moved    cluster.RangeTable `json:",omitempty"`
	// Step has all but Next and Records. Round is the point at which the round began, and has its times.
	Step  store.Replay
	Round store.ReplayPoint
	// Seen counts the round's records in the sections before these.
	Seen uint64
	// End is the point after the round, if these are its last sections.
	End *store.ReplayPoint
	// Staging is a standby's partition for that. With Stages the records go only there.
	Staging []byte
	Stages  bool
	// Floors has the versions up to which the backup has each range's records.
	Floors   []floor
	Sections []section
	Links    []target.Link
}

type floor struct {
	cluster.HashRange
	Version wire.Version
}

// replayed is the result of a replayJob.
type replayed struct {
	Seen uint64
	At   store.Replayed
}

func (j *replayJob) size() (bytes int) {
	for _, s := range j.Sections {
		bytes += int(s.Size)
	}
	return bytes
}

func (j *replayJob) run(ctx context.Context, open func(section int) opener, take stepper) (replayed, error) {
	contents := make([][]byte, len(j.Sections))
	err := parallel.Do(ctx, len(contents), sectionsAtOnce, func(ctx context.Context, i int) error {
		return retry(ctx, sectionPatience, func() (err error) {
			contents[i], err = readSection(ctx, j.Sections[i], j.Links[i].Name, open(i))
			return err
		})
	})
	b := &replayBatch{replayJob: j, step: j.Step, seen: j.Seen}
	for i := 0; err == nil && i < len(contents); i++ {
		err = eachRecord(contents[i], func(r *changes.Record) error {
			if !b.add(r) {
				return nil
			}
			return b.send(ctx, take, b.midway())
		})
	}
	if err == nil {
		err = b.finish(ctx, take)
	}
	return replayed{b.seen, b.step.At}, err
}

// replayBatch is the step that is filling.
type replayBatch struct {
	*replayJob
	step store.Replay
	seen uint64
	run  changes.Run
	body []byte
}

func (j *replayJob) wants(r *changes.Record) bool {
	return (cluster.Owners{Founders: j.Founders, Moved: j.Moved}).Locate(cluster.HashOfBytes(r.Partition)) == j.Shard && period{j.Round.From, j.Round.To, j.Floors}.has(r)
}

// add reports whether the step is full.
func (b *replayBatch) add(r *changes.Record) bool {
	if !b.wants(r) {
		return false
	}
	if b.seen++; b.seen <= b.step.At.Count {
		return false
	}
	r.Joint = changes.Joint{}
	for i := range r.Changes {
		r.Changes[i].Note = changes.Note{}
	}
	b.body = r.AppendBody(b.body[:0])
	b.step.Records = b.run.Append(b.step.Records, r.Version, r.Time, b.body)
	return len(b.step.Records) >= maxBatch
}

func (b *replayBatch) midway() store.ReplayPoint {
	point := b.Round
	point.Count = b.seen
	return point
}

// finish sends what is left of the job.
func (b *replayBatch) finish(ctx context.Context, take stepper) error {
	if b.End != nil {
		return b.send(ctx, take, *b.End)
	} else if len(b.step.Records) > 0 {
		return b.send(ctx, take, b.midway())
	}
	return nil
}

func (b *replayBatch) send(ctx context.Context, take stepper, next store.ReplayPoint) error {
	if endsRound := next.From == next.To; b.Stages {
		b.stage(endsRound)
		next = b.step.At.ReplayPoint
	} else if endsRound && b.Staging != nil {
		b.unstage()
	}
	step := b.step
	if step.Next = next; b.Stages {
		step.Edge = 0
	}
	origin, err := take(ctx, b.Shard, &step)
	switch {
	case err != nil:
		return err
	case origin.Replayed == store.Replayed{ReplayPoint: next, Phase: b.step.At.Phase}:
	case origin.Replayed == b.step.At:
		return errLostRecords(b.Shard)
	default:
		return errMoved
	}
	b.step.At, b.step.Records, b.run = origin.Replayed, b.step.Records[:0], changes.Run{}
	return nil
}

func errLostRecords(shard cluster.ShardID) error {
	return finalErr(fmt.Errorf("shard %d has lost records that were loaded into it", shard))
}

func (s *server) replay(ctx context.Context, j *replayJob) (replayed, error) {
	if j.Founders < 1 || len(j.Links) != len(j.Sections) || slices.ContainsFunc(j.Sections, section.isMalformed) {
		return replayed{}, finalErr(errors.New("the plan of the replay is malformed"))
	}
	lease := s.Replicas.Ledger.Backups.Lease()
	if err := lease.Await(ctx, j.size()+min(8*j.size(), copiesOfStep*maxBatch)); err != nil {
		return replayed{}, err
	}
	defer lease.Release()
	return j.run(ctx, func(i int) opener {
		return func(ctx context.Context) (io.ReadCloser, error) {
			return j.Links[i].OpenPart(ctx, j.Sections[i].Offset, j.Sections[i].Size)
		}
	}, s.take)
}
