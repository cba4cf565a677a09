package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

// ErrMoved says that the command must look at the shard again before it goes on.
var ErrMoved = errors.New("a shard is no longer where its replay had left it")

// sectionPatience is how long a job tries one section again, since its failure costs the whole round.
// It is short because only the command can renew a link.
const sectionPatience = 2 * time.Second

// ReplayJob is the replay of some of a round's sections into one shard, by a node or by the command.
type ReplayJob struct {
	Shard cluster.ShardID
	// These are the restore's targets.
	Founders int
	Moved    cluster.RangeTable `json:",omitempty"`
	// Step has all but Next and Records. Round is the point at which the round began, and has its times.
	Step  record.Replay
	Round record.ReplayPoint
	// Seen counts the round's records in the sections before these.
	Seen uint64
	// End is the point after the round, if these are its last sections.
	End *record.ReplayPoint
	// Staging is a standby's partition for that. With Stages the records go only there.
	Staging []byte
	Stages  bool
	// Floors has the versions up to which the backup has each range's records.
	Floors   []format.Floor
	Sections []format.Section
	Links    []target.Link
}

// Replayed is the result of a ReplayJob.
type Replayed struct {
	Seen uint64
	At   record.Replayed
}

// Size returns the bytes of the job's sections.
func (j *ReplayJob) Size() (bytes int) {
	for _, s := range j.Sections {
		bytes += int(s.Size)
	}
	return bytes
}

// Run reads the sections, and hands the steps with the shard's records to take.
func (j *ReplayJob) Run(ctx context.Context, open func(section int) format.Opener, take Stepper) (Replayed, error) {
	contents := make([][]byte, len(j.Sections))
	err := parallel.Do(ctx, len(contents), format.SectionsAtOnce, func(ctx context.Context, i int) error {
		return retry.Do(ctx, sectionPatience, func() (err error) {
			contents[i], err = format.ReadSection(ctx, j.Sections[i], j.Links[i].Name, open(i))
			return err
		})
	})
	b := &ReplayBatch{ReplayJob: j, Pending: j.Step, Seen: j.Seen}
	for i := 0; err == nil && i < len(contents); i++ {
		err = format.EachRecord(contents[i], func(r *changes.Record) error {
			if !b.Add(r) {
				return nil
			}
			return b.Send(ctx, take, b.midway())
		})
	}
	if err == nil {
		err = b.Finish(ctx, take)
	}
	return Replayed{b.Seen, b.Pending.At}, err
}

// ReplayBatch is the step that is filling.
type ReplayBatch struct {
	*ReplayJob
	Pending record.Replay
	Seen    uint64
	run     changes.Run
	body    []byte
}

func (j *ReplayJob) wants(r *changes.Record) bool {
	return (cluster.Owners{Founders: j.Founders, Moved: j.Moved}).Locate(cluster.HashOfBytes(r.Partition)) == j.Shard && format.Period{From: j.Round.From, Before: j.Round.To, Floors: j.Floors}.Has(r)
}

// Add reports whether the step is full.
func (b *ReplayBatch) Add(r *changes.Record) bool {
	if !b.wants(r) {
		return false
	}
	if b.Seen++; b.Seen <= b.Pending.At.Count {
		return false
	}
	r.Joint = changes.Joint{}
	for i := range r.Changes {
		r.Changes[i].Note = changes.Note{}
	}
	b.body = r.AppendBody(b.body[:0])
	b.Pending.Records = b.run.Append(b.Pending.Records, r.Version, r.Time, b.body)
	return len(b.Pending.Records) >= MaxBatch
}

func (b *ReplayBatch) midway() record.ReplayPoint {
	point := b.Round
	point.Count = b.Seen
	return point
}

// Finish sends what is left of the job.
func (b *ReplayBatch) Finish(ctx context.Context, take Stepper) error {
	if b.End != nil {
		return b.Send(ctx, take, *b.End)
	} else if len(b.Pending.Records) > 0 {
		return b.Send(ctx, take, b.midway())
	}
	return nil
}

// Send commits the pending step. Unless the job only stages, that brings the shard to next.
func (b *ReplayBatch) Send(ctx context.Context, take Stepper, next record.ReplayPoint) error {
	if endsRound := next.From == next.To; b.Stages {
		b.stage(endsRound)
		next = b.Pending.At.ReplayPoint
	} else if endsRound && b.Staging != nil {
		b.unstage()
	}
	step := b.Pending
	if step.Next = next; b.Stages {
		step.Edge = 0
	}
	origin, err := take(ctx, b.Shard, &step)
	switch {
	case err != nil:
		return err
	case origin.Replayed == record.Replayed{ReplayPoint: next, Phase: b.Pending.At.Phase}:
	case origin.Replayed == b.Pending.At:
		return ErrLostRecords(b.Shard)
	default:
		return ErrMoved
	}
	b.Pending.At, b.Pending.Records, b.run = origin.Replayed, b.Pending.Records[:0], changes.Run{}
	return nil
}

// ErrLostRecords is for a shard that has fewer records than it has confirmed.
func ErrLostRecords(shard cluster.ShardID) error {
	return retry.Final(fmt.Errorf("shard %d has lost records that were loaded into it", shard))
}
