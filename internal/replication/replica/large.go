package replica

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store"
)

// A write that is larger than a replica's share stays in the memory of every
// member until it is applied. One for each chain could fill a node, so such
// writes take turns, in one line for all of a node's heads. Smaller calls pass
// the line by, and other members never wait in it, so no node's turn depends on another's.
const (
	// The turns under way may have this part of QueueMemory, and the line the whole.
	turnsInQueue = 2
	// A head that has applied none of its entries for this long is stuck, and takes
	// no large write until it moves again. Its turn still counts, since a slow node looks
	// the same, and more turns would make it slower. But it cannot keep all others out.
	largePatience = maxQueueDelay
)

// largeWrites is that line. Its limits let a frame of any size pass while there
// is some room, so that size does not decide who gets in.
type largeWrites struct {
	mu   sync.Mutex
	line []largeWrite
	// These are bytes of frames.
	waiting, underWay int
	// moving counts the turns of heads that are not stuck.
	moving int
}

type largeWrite struct {
	frame
	to *replica
}

// largeTurn is a replica's part in the line: at most one frame that waits, and one under way.
type largeTurn struct {
	// taken lasts until the replica is done with the frame. Only the owner clears it.
	taken atomic.Bool
	// The owner last saw the head idle, or advance to applied, at movedAt.
	applied cluster.Seq
	movedAt time.Duration

	// largeWrites.mu guards the rest. The owner alone sets stuck, and may read it at any time.

	// bytes is what the turn adds to underWay.
	bytes        int
	waits, stuck bool
	// refused says that the replica's last frame found the line full.
	refused bool
}

// split parts the calls of more than share bytes from the others. It uses f up.
// The small ones get a copy, so as not to keep the large ones in memory.
func (f frame) split(share int) (small, large frame) {
	small, large = f, f
	large.body = nil
	for rest := f.body; len(f.body) > share && len(rest) > 0; {
		d := wire.NewDecoder(rest)
		_, _, request := wire.DecodeCall(&d)
		// A malformed call takes all that follows it, and is dealt with by frame.decode.
		call := rest[:len(rest)-len(d.Rest())]
		switch {
		case len(request) <= share:
			if large.body != nil {
				small.body = append(small.body, call...)
			}
		case large.body == nil:
			small.body, large.body = bytes.Clone(f.body[:len(f.body)-len(rest)]), call
		default:
			large.body = append(large.body, call...)
		}
		rest = rest[len(call):]
	}
	return small, large
}

// join puts a frame in the line, unless that or the replica's place in it is full.
func (l *largeWrites) join(r *replica, f frame) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	t, room := &r.turn, r.set.QueueMemory
	if t.waits || t.stuck {
		return false
	}
	// A client that was served sends again just as room comes free, while one that
	// was refused backs off. Without room of its own the second could lose every time.
	if t.refused {
		room *= 2
	}
	if t.refused = l.waiting >= room; t.refused {
		return false
	}
	// This hold is never released, so the frame may outlast the line.
	f.buffer.Hold()
	f.large, t.waits = true, true
	l.line, l.waiting = append(l.line, largeWrite{f, r}), l.waiting+len(f.body)
	l.advanceLocked()
	return true
}

// advanceLocked starts the oldest turns that there is room for, and refuses the frames of stuck heads.
func (l *largeWrites) advanceLocked() {
	for i := 0; i < len(l.line); {
		w := l.line[i]
		t := &w.to.turn
		full := l.moving > 0 && l.underWay >= w.to.set.QueueMemory/turnsInQueue
		if !t.stuck && (t.taken.Load() || full) {
			i++
			continue
		}
		l.line, l.waiting, t.waits = slices.Delete(l.line, i, i+1), l.waiting-len(w.body), false
		if t.stuck || !l.beginLocked(w) {
			w.refuse(w.to.shard, overloaded)
		}
	}
}

// beginLocked sets taken only once the frame is queued, or the owner could think that it was done with it.
func (l *largeWrites) beginLocked(w largeWrite) bool {
	r := w.to
	accepted, _ := r.writes.bulk.queue.push(w.frame, math.MaxInt)
	if accepted {
		r.turn.bytes, l.underWay, l.moving = len(w.body), l.underWay+len(w.body), l.moving+1
		r.turn.taken.Store(true)
		r.inbox.wake()
	}
	return accepted
}

// settleTurn gives the replica's turn to the next in line, if it is done.
func (r *replica) settleTurn() {
	t, l := &r.turn, &r.set.large
	if !t.taken.Load() || r.holdsLargeWrite() {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.underWay -= t.bytes; !t.stuck {
		l.moving--
	}
	t.taken.Store(false)
	l.advanceLocked()
}

// holdsLargeWrite reports whether the turn's frame may still be in the head's pipeline.
func (r *replica) holdsLargeWrite() bool {
	if r.writes.bulk.queue.hasLarge() {
		return true
	}
	if !r.serving() || !r.chain.IsHead() {
		return false
	}
	share := r.set.share()
	_, unapplied := r.chain.Uncommitted()
	_, parked := r.store.Parked()
	return max(unapplied, parked) > share ||
		r.writes.ready.has(func(c store.Call) bool { return len(c.Request) > share })
}

// watchProgress keeps a head whose entries go nowhere out of the line.
func (r *replica) watchProgress() {
	t, now := &r.turn, r.now
	entries, _ := r.chain.Uncommitted()
	if applied := r.chain.Progress().Applied; entries == 0 || applied != t.applied || !r.chain.IsHead() {
		t.applied, t.movedAt = applied, now
	}
	r.setStuck(now-t.movedAt >= largePatience)
}

func (r *replica) setStuck(stuck bool) {
	t, l := &r.turn, &r.set.large
	if stuck == t.stuck {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch t.stuck = stuck; {
	case !t.taken.Load():
	case stuck:
		l.moving--
	default:
		l.moving++
	}
	l.advanceLocked()
}
