package gateway

import (
	"cmp"
	"slices"
	"time"
)

// waits has the cost of an exchange's calls in progress, by what they wait for. A shard
// may answer all but those of a partition that a long call holds, so it knows those too.
type waits struct {
	byLine      map[*line]int
	byPartition map[target]partitionWait
	// held has at most fewPartitions. In an overload all are late, and must still hold the caller back.
	held []target
	// lateGuests is the cost of all targets that span and are late. One shard that is down makes any number so.
	lateGuests int
}

type partitionWait struct {
	cost int
	// movedAt is when one of its calls was last answered, or the first came, since started.
	movedAt time.Duration
	// late says that the cost is in lateGuests.
	late bool
}

func newWaits() waits {
	return waits{byLine: map[*line]int{}, byPartition: map[target]partitionWait{}}
}

func (w *waits) add(to target, cost int) {
	w.byLine[to.line] += cost
	p, waiting := w.byPartition[to]
	if p.cost += cost; !waiting {
		p.movedAt = time.Since(started)
	} else if p.late {
		w.lateGuests += cost
	}
	w.byPartition[to] = p
}

func (w *waits) remove(to target, cost int, answered bool) {
	if w.byLine[to.line] -= cost; w.byLine[to.line] == 0 {
		delete(w.byLine, to.line)
	}
	p := w.byPartition[to]
	if p.late && answered {
		p.late, w.lateGuests = false, w.lateGuests-p.cost
	} else if p.late {
		w.lateGuests -= cost
	}
	if p.cost -= cost; answered || p.cost == 0 {
		w.held = slices.DeleteFunc(w.held, func(t target) bool { return t == to })
	}
	if p.cost == 0 {
		delete(w.byPartition, to)
		return
	}
	if answered {
		p.movedAt = time.Since(started)
	}
	w.byPartition[to] = p
}

// findHeld notes the costliest partitions that are stalled while their shards are not, and all such calls that span.
func (w *waits) findHeld() {
	now := time.Since(started)
	var still []target
	for to, p := range w.byPartition {
		switch {
		case now-p.movedAt < stalledAfter || p.late || to.line.stalled():
		case to.spans:
			p.late, w.lateGuests = true, w.lateGuests+p.cost
			w.byPartition[to] = p
		default:
			still = append(still, to)
		}
	}
	slices.SortFunc(still, func(a, b target) int { return cmp.Compare(w.byPartition[b].cost, w.byPartition[a].cost) })
	w.held = append(w.held[:0], still[:min(len(still), fewPartitions)]...)
}

// isFullFor reports whether one more call would join stalled ones that have their share. Calls that span may each
// name other shards, so all count as such once the late ones have several shares.
func (w *waits) isFullFor(to target, share int) bool {
	joins := to.stalled() || slices.Contains(w.held, to) || to.spans && (w.byPartition[to].late || w.lateGuests >= 3*share)
	return joins && w.stalled() >= share
}

// stalled is the cost of the calls that wait for stalled shards, held partitions and late guests.
func (w *waits) stalled() (cost int) {
	for l, waiting := range w.byLine {
		if l.stalled() {
			cost += waiting
		}
	}
	for _, to := range w.held {
		if !to.line.stalled() {
			cost += w.byPartition[to].cost
		}
	}
	return cost + w.lateGuests
}
