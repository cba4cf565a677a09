package bulk

import (
	"errors"
	"sync"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// A source that is not ready may be slow, or may never be ready, as when its flush finds no space. A link
// that trickles may be broken, or as good as any. The receiver cannot tell. So it gives up, which has
// its replica ask the next source, and is twice as lenient when it comes back.

const (
	// These count the source's words that it is not ready.
	firstWaits   = 10
	longestWaits = mostLenient * firstWaits

	mostLenient   = 32
	lenienceLasts = 10 * time.Minute
)

var errNotReady = errors.New("is still not ready to send a snapshot")

// lenience multiplies the waits for a source, and its square divides the rate that is asked of the link. It starts at one.
type lenience int

// origin is one node's copy of a shard.
type origin struct {
	node  cluster.NodeName
	shard cluster.ShardID
}

// waits remembers the sources that were too slow.
type waits struct {
	mu     sync.Mutex
	longer map[origin]givenUp
}

type givenUp struct {
	at   time.Time
	next lenience
}

func (w *waits) lenience(o origin) lenience {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := w.longer[o]; time.Since(last.at) < lenienceLasts {
		return last.next
	}
	delete(w.longer, o)
	return 1
}

// note takes the outcome of an attempt that had that lenience, and reports whether it was too slow.
func (w *waits) note(o origin, had lenience, err error) bool {
	if !errors.Is(err, errNotReady) && !errors.Is(err, errTrickles) {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.longer == nil {
		w.longer = map[origin]givenUp{}
	}
	w.longer[o] = givenUp{time.Now(), min(2*had, mostLenient)}
	return true
}
