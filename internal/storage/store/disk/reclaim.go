package disk

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/storage/store/disk/lookup"
)

const (
	surveyEvery   = 15 * time.Second
	surveySamples = 512
	// sampleCost is about the bytes that a sample reads, in all layers.
	sampleCost = 16 << 10
	// surveySlots is how many of a node's databases take samples at once.
	surveySlots = 2
	// A range is worth a compaction once one byte in deadOneIn is dead.
	deadOneIn = 8
	// On a full disk writes are waiting for the space, so it is sought sooner, and where there is less.
	surveyEveryIfFull = 2500 * time.Millisecond
	deadOneInIfFull   = 32
	// leastEvidence is how many dead samples a range needs beyond that share, so that chance seldom makes one.
	leastEvidence = 3
	// leastDead is the fewest bytes that are worth a compaction.
	leastDead = 64 << 10
	// Dead bytes are left to the ordinary merges until they exceed what is written in this many surveys.
	busySurveys = 4
	// This many samples in so many bytes are enough to tell that far fewer are dead.
	roughSamples = 32
	// reclaimPace is the bytes a second that even a busy node writes to get space back.
	reclaimPace = 64 << 20
)

// reclaimer compacts the ranges that hold much dead data. Pebble merges only
// as more is written, so an idle database would keep that data for good.
//
// Writes do not look at what they replace, so nothing counts dead bytes. A
// survey finds them by sampling the tables, which also works after a restart.
type reclaimer struct {
	*DB
	// cleanSize is the size of the tables when a survey last left nothing for later.
	cleanSize int64
	// full says that the disk was full at the last tick.
	full bool
}

func (d *DB) reclaimRegularly(ctx context.Context) {
	r := reclaimer{DB: d}
	// A node's databases open together, and would order their compactions together too.
	for waited := rand.N(surveyEvery); sleep.For(ctx, surveyEveryIfFull-waited%surveyEveryIfFull); {
		waited += surveyEveryIfFull - waited%surveyEveryIfFull
		if full := d.shared.full.Load(); full != r.full {
			r.full, r.cleanSize = full, 0
		}
		if r.full || waited%surveyEvery == 0 {
			r.survey(ctx)
		}
	}
}

func (r *reclaimer) survey(ctx context.Context) {
	// An error is that of a closed database, or of a table that a read will meet again.
	merged, _ := r.db.EstimateDiskUsage(nil, []byte{Apart})
	size := int64(merged)
	oneIn, busy := deadOneIn, busySurveys*r.written.Swap(0)
	if r.full {
		oneIn, busy = deadOneInIfFull, 0
	}
	// Any compaction starts with a merge of level 0, however little it frees.
	worthwhile := max(min(size, r.shared.baseSize)/int64(2*oneIn), leastDead)
	if size == r.cleanSize || size < max(worthwhile, busy) {
		return
	}
	step := size / surveySamples
	if rough := busy / roughSamples; rough > step && r.deadBytes(ctx, rough) < busy/2 {
		return
	}
	samples := r.sample(ctx, step)
	ranges, dead := deadRanges(samples, oneIn, int(max(r.shared.baseSize/step, 1)))
	freed := int64(dead) * step
	if freed >= worthwhile && freed < busy {
		return
	}
	if r.cleanSize = size; freed >= worthwhile {
		r.compact(ctx, ranges)
	}
}

// sample looks at one byte in every step, as background work. It returns none if ctx ends before its turn.
func (r *reclaimer) sample(ctx context.Context, step int64) []lookup.Sample {
	slots := r.shared.slots
	slots.dueSurveys.Add(1)
	defer slots.dueSurveys.Add(-1)
	if slots.surveying.Acquire(ctx, 1) != nil {
		return nil
	}
	defer slots.surveying.Release(1)
	job := r.shared.surveys.NewJob(ctx)
	// Once ctx has ended the job no longer waits, and no compaction follows.
	return r.tables.Sample(r.db, []byte{Apart}, step, func() { _ = job.Spend(sampleCost) })
}

// deadBytes estimates them from one sample in every step.
func (r *reclaimer) deadBytes(ctx context.Context, step int64) (dead int64) {
	for _, s := range r.sample(ctx, step) {
		if s.Dead {
			dead += step
		}
	}
	return dead
}

func (r *reclaimer) compact(ctx context.Context, ranges []pebble.KeyRange) {
	r.gate.reclaiming.Store(true)
	r.gate.poked.Raise()
	defer r.gate.poked.Raise()
	defer r.gate.reclaiming.Store(false)
	for _, keys := range ranges {
		// Pebble reports a compaction's failure as a background error too.
		if r.gate.order(ctx, r.db, keys) != nil {
			r.cleanSize = 0
			return
		}
	}
}

// deadRanges returns the ranges that are worth a compaction, and how many dead
// samples they have. A compaction needs room for its output before it frees its
// input, so no range has more than longest samples.
func deadRanges(samples []lookup.Sample, oneIn, longest int) (ranges []pebble.KeyRange, dead int) {
	for first := 0; first < len(samples); {
		length, count := deadRun(samples[first:], oneIn)
		if length == 0 {
			first++
			continue
		}
		// The dead data ends somewhere before the samples on either side.
		start, end := []byte{}, first+length
		if first > 0 {
			start = samples[first-1].Key
		}
		for first < end {
			limit := []byte{Apart}
			if first = min(first+longest, end); first < len(samples) {
				limit = append(slices.Clip(samples[first].Key), 0)
			}
			if string(start) < string(limit) {
				ranges, start = append(ranges, pebble.KeyRange{Start: start, End: limit}), limit
			}
		}
		dead += count
	}
	return ranges, dead
}

// deadRun returns the length of the start of samples that most exceeds the
// share of dead ones that is worth a compaction, and how many are dead in it.
func deadRun(samples []lookup.Sample, oneIn int) (length, dead int) {
	best, count := leastEvidence*oneIn, 0
	for i, s := range samples {
		if s.Dead {
			count++
		}
		excess := count*oneIn - (i + 1)
		if excess < 0 {
			break
		}
		if excess > best {
			best, length, dead = excess, i+1, count
		}
	}
	return length, dead
}
