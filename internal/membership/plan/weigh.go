package plan

import (
	"cmp"
	"slices"
	"time"
)

// weigher turns the nodes' reports of calls and sizes into the shards' weights. The chooser and the balancer read its fields.
type weigher struct {
	*view

	// totals are those of the last readings of the shards' weights, newest first. That one was taken at readAt.
	totals []burden
	readAt time.Duration
	// weighed is set for a resource that has been steady under this leader. Until then its weights only refuse changes.
	weighed [resources]bool
	scale   scale
}

// shardWeight is the weigher's part of a shard.
type shardWeight struct {
	// weight comes from the readings, of which the newest is last.
	weight   weight
	readings []weight
}

// A shard's weight is what it has had in three of four readings, which span Options.WeighOver.
// So a spike or a failover changes none. While the whole cluster's load rises or falls, it reaches
// the shards at different moments, so the weights stand until it is steady again (journal/even-machines.md).
const (
	weightReadings = 12
	// Two readings are alike if their totals differ by at most a part in likeWithin.
	likeWithin = 6
	// A write costs its head so many times what it costs another member, or what a read costs.
	headWork = 3
	// While no node has leastBytes, sizes count for nothing. While none has leastWork, the last steady rates
	// stand: only their proportions matter, and a quiet night must not undo what the day has needed.
	leastBytes = 128 << 20
	leastWork  = 5000
)

// The things that a node can have too much of.
const (
	inBytes = iota
	inWork
	resources
)

// burden is so much of each.
type burden [resources]int64

func (b burden) plus(other burden, times int) burden {
	for r := range b {
		b[r] += int64(times) * other[r]
	}
	return b
}

// weight is a shard's size, and its calls a second. Each member takes reads, and the tail tailReads more.
type weight struct{ bytes, writes, reads, tailReads int64 }

// at returns the burden of place i in a home of that length.
func (w weight) at(i, length int) burden {
	b := burden{inBytes: w.bytes, inWork: w.writes + w.reads}
	if i == 0 {
		b[inWork] += (headWork - 1) * w.writes
	}
	if i == length-1 {
		b[inWork] += w.tailReads
	}
	return b
}

// reading returns s's weight by the last reports.
func (s *shard) reading() weight {
	w, fewest := weight{bytes: s.size}, int64(-1)
	for _, n := range s.fullNodes() {
		calls := n.calls[s.id]
		if w.writes, w.tailReads = w.writes+calls.Writes, w.tailReads+calls.Reads; fewest < 0 || calls.Reads < fewest {
			fewest = calls.Reads
		}
	}
	w.reads = max(fewest, 0)
	w.tailReads -= w.reads * int64(len(s.fullNodes()))
	return w
}

// lasting returns the lower quartile of each part of the readings of those ages, or the present reading if there are none.
func (s *shard) lasting(ages []int) weight {
	var sorted []weight
	for _, age := range ages {
		if age < len(s.readings) {
			sorted = append(sorted, s.readings[age])
		}
	}
	if len(sorted) == 0 {
		return s.reading()
	}
	quartile := func(of func(weight) int64) int64 {
		slices.SortFunc(sorted, func(a, b weight) int { return cmp.Compare(of(a), of(b)) })
		return of(sorted[len(sorted)/4])
	}
	return weight{
		quartile(func(w weight) int64 { return w.bytes }), quartile(func(w weight) int64 { return w.writes }),
		quartile(func(w weight) int64 { return w.reads }), quartile(func(w weight) int64 { return w.tailReads }),
	}
}

// takeReadings takes one of each shard, if that is due.
func (j *weigher) takeReadings() {
	if j.now < j.readAt+j.options.WeighOver/weightReadings {
		return
	}
	var total burden
	for _, s := range j.shards {
		s.readings = withNewest(s.readings, s.reading())
		total = total.plus(s.readings[0].at(0, 1), 1)
	}
	j.readAt, j.totals = j.now, withNewest(j.totals, total)
	j.weigh()
	j.unbalanced = j.unbalanced || j.scale.counts(inBytes) || j.scale.counts(inWork)
}

func withNewest[T any](readings []T, newest T) []T {
	return slices.Insert(readings[:min(len(readings), weightReadings-1)], 0, newest)
}

// likeNewest returns the ages of the readings that are like the newest in a resource.
func (j *weigher) likeNewest(resource int) (ages []int) {
	for age, total := range j.totals {
		if then, now := total[resource], j.totals[0][resource]; likeWithin*max(then-now, now-then) <= now {
			ages = append(ages, age)
		}
	}
	return ages
}

// weigh gives each shard its weight.
func (j *weigher) weigh() {
	var (
		ages  [resources][]int
		renew [resources]bool
	)
	ratesWereSteady := j.weighed[inWork]
	for r := range resources {
		ages[r] = j.likeNewest(r)
		steady := len(j.totals) == weightReadings && 4*len(ages[r]) >= 3*weightReadings
		renew[r], j.weighed[r] = steady || !j.weighed[r], steady || j.weighed[r]
	}
	weights, burdens, most := make([]weight, len(j.shards)), map[*node]burden{}, burden{}
	for id, s := range j.shards {
		weights[id] = s.lasting(ages[inWork])
		weights[id].bytes = s.lasting(ages[inBytes]).bytes
		for i, n := range s.home {
			b := burdens[n].plus(weights[id].at(i, len(s.home)), 1)
			burdens[n], most = b, burden{max(most[inBytes], b[inBytes]), max(most[inWork], b[inWork])}
		}
	}
	for id, s := range j.shards {
		var w weight
		if renew[inWork] && most[inWork] >= leastWork {
			w = weights[id]
		} else if ratesWereSteady {
			w = s.weight
		}
		switch w.bytes = weights[id].bytes; {
		case !renew[inBytes]:
			w.bytes = s.weight.bytes
		case most[inBytes] < leastBytes:
			w.bytes = 0
		}
		if w != s.weight {
			s.count(-1)
			s.weight, j.unbalanced = w, true
			s.count(+1)
		}
	}
	j.setScale()
}

// scale says what a node's fair share is.
type scale struct {
	// mean is that of the nodes that take shards, and so are meanDisk and meanHomes.
	mean                [resources]float64
	meanDisk, meanHomes float64
}

func (j *weigher) setScale() {
	var (
		sum          burden
		disks, homes float64
		nodes        float64
	)
	for _, n := range j.ring {
		if sum, homes = sum.plus(n.load.burden, 1), homes+float64(n.load.homes); !n.gone() && !n.record.Draining && (n.welcome() || n.load.homes > 0) {
			nodes, disks = nodes+1, disks+float64(n.disk.Size)
		}
	}
	nodes = max(nodes, 1)
	j.scale = scale{[resources]float64{float64(sum[inBytes]) / nodes, float64(sum[inWork]) / nodes}, disks / nodes, homes / nodes}
}

func (c *scale) counts(resource int) bool { return c.mean[resource] > 0 }

// share returns b as parts of what is fair for n. A disk's size counts in full once the disks are a quarter
// full. While they are empty it would only crowd the calls onto the nodes with the large ones.
func (c *scale) share(n *node, b burden) (parts [resources]float64) {
	fair := c.mean
	if n.disk.Size > 0 && c.meanDisk > 0 {
		fair[inBytes] *= 1 + (float64(n.disk.Size)/c.meanDisk-1)*min(4*c.mean[inBytes]/c.meanDisk, 1)
	}
	for r := range parts {
		if c.counts(r) {
			parts[r] = float64(b[r]) / fair[r]
		}
	}
	return parts
}

// highest returns n's larger share.
func (c *scale) highest(n *node) float64 {
	parts := c.share(n, n.load.burden)
	return max(parts[inBytes], parts[inWork])
}

// surplus returns how many more shards n would have if all its shards were of the mean weight.
func (c *scale) surplus(n *node) int { return max(int(c.highest(n)*c.meanHomes)-n.load.homes, 0) }
