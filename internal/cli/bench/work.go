package bench

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	metrics "github.com/prometheus/client_model/go"
)

// diskWork is what the nodes' disks were given to do: running totals, or the difference of two.
type diskWork struct {
	Seconds float64 `json:"seconds"`
	// Bytes is indexed by the kind of work.
	Bytes     map[string]float64 `json:"bytes"`
	LogWrites buckets            `json:"log_writes"`
	LogSyncs  buckets            `json:"log_syncs"`
}

// buckets are a Prometheus histogram, in rising order.
type buckets []bucket

// A bucket counts the observations of at most Seconds.
type bucket struct {
	Seconds float64 `json:"le"`
	Count   float64 `json:"count"`
}

func parseWork(families map[string]*metrics.MetricFamily) diskWork {
	w := diskWork{
		Bytes:     map[string]float64{},
		LogWrites: parseBuckets(families["catena_log_write_duration_seconds"]), LogSyncs: parseBuckets(families["catena_log_sync_duration_seconds"]),
	}
	for _, m := range families["catena_disk_work_bytes_total"].GetMetric() {
		for _, label := range m.GetLabel() {
			w.Bytes[label.GetValue()] = m.GetCounter().GetValue()
		}
	}
	return w
}

// parseBuckets gives the last bucket the bound longestRecorded, since JSON has no infinity.
func parseBuckets(family *metrics.MetricFamily) (all buckets) {
	for _, m := range family.GetMetric() {
		for _, b := range m.GetHistogram().GetBucket() {
			all = append(all, bucket{min(b.GetUpperBound(), longestRecorded.Seconds()), float64(b.GetCumulativeCount()) + b.GetCumulativeCountFloat()})
		}
	}
	return all
}

// add adds other, times sign.
func (w *diskWork) add(other *diskWork, sign float64) {
	if w.Bytes == nil {
		w.Bytes = map[string]float64{}
	}
	for kind, bytes := range other.Bytes {
		w.Bytes[kind] += sign * bytes
	}
	w.LogWrites.add(other.LogWrites, sign)
	w.LogSyncs.add(other.LogSyncs, sign)
}

func (b *buckets) add(other buckets, sign float64) {
	for i, o := range other {
		if i == len(*b) {
			*b = append(*b, bucket{Seconds: o.Seconds})
		}
		(*b)[i].Count += sign * o.Count
	}
}

// workBetween returns nil if the nodes do not count their work, or one has restarted.
func workBetween(samples []storageSample) *diskWork {
	if len(samples) < 2 {
		return nil
	}
	for i := range samples[1:] {
		if samples[i+1].work.Bytes["log"] < samples[i].work.Bytes["log"] {
			return nil
		}
	}
	first, last := &samples[0], &samples[len(samples)-1]
	w := &diskWork{Seconds: last.taken.Sub(first.taken).Seconds()}
	w.add(&last.work, 1)
	if w.add(&first.work, -1); len(w.Bytes) == 0 {
		return nil
	}
	return w
}

// Work describes what the nodes' disks were given to do.
type Work struct {
	// BytesPerTrade is indexed by the label of catena_disk_work_bytes_total.
	BytesPerTrade map[string]float64 `json:"bytes_per_trade"`
	// LogRoundsPerS sums all nodes. Each round is one write and one sync.
	LogRoundsPerS float64 `json:"log_rounds_per_s"`
	LogWrite      Times   `json:"log_write"`
	LogSync       Times   `json:"log_sync"`
}

// Times are quantiles that were read off a histogram, to within a half.
type Times struct {
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
}

func (w *diskWork) summary(tradesPerS float64) *Work {
	if w == nil || w.Seconds <= 0 || tradesPerS <= 0 {
		return nil
	}
	s := &Work{BytesPerTrade: map[string]float64{}, LogRoundsPerS: math.Round(w.LogSyncs.count() / w.Seconds), LogWrite: w.LogWrites.times(), LogSync: w.LogSyncs.times()}
	for kind, bytes := range w.Bytes {
		s.BytesPerTrade[kind] = math.Round(bytes / w.Seconds / tradesPerS)
	}
	return s
}

func (b buckets) count() float64 {
	if len(b) == 0 {
		return 0
	}
	return b[len(b)-1].Count
}

func (b buckets) times() Times { return Times{b.millis(0.5), b.millis(0.99), b.millis(0.999)} }

// millis takes the observations to be spread evenly within a bucket. The last has no bound, so it gives its start.
func (b buckets) millis(quantile float64) float64 {
	var below bucket
	rank := quantile * b.count()
	for _, above := range b[:max(len(b)-1, 0)] {
		if above.Count >= rank && above.Count > below.Count {
			return round(1000 * (below.Seconds + (above.Seconds-below.Seconds)*(rank-below.Count)/(above.Count-below.Count)))
		}
		below = above
	}
	if rank == 0 {
		return 0
	}
	return round(1000 * below.Seconds)
}

func (w *Work) writeText(out io.Writer) {
	fmt.Fprint(out, "bytes a trade:\t")
	for i, kind := range slices.Sorted(maps.Keys(w.BytesPerTrade)) {
		if i > 0 {
			fmt.Fprint(out, ", ")
		}
		fmt.Fprintf(out, "%s %.0f", kind, w.BytesPerTrade[kind])
	}
	fmt.Fprintf(out, "\nlog:\t%.0f rounds/s; a write's p50 is %.2f ms and its p99 %.2f; a sync's %.2f and %.2f\n",
		w.LogRoundsPerS, w.LogWrite.P50, w.LogWrite.P99, w.LogSync.P50, w.LogSync.P99)
}
