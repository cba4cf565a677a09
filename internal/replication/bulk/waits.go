package bulk

import (
	"errors"
	"sync"

	"example.com/catena/internal/base/cluster"
)

// A source that is not ready may be slow, or may never be ready, as when its flush finds no space. The receiver
// cannot tell. So it gives up, which has its replica ask the next source, and waits twice as long when it comes back.

// These count the source's words that it is not ready.
const (
	firstWaits   = 10
	longestWaits = 32 * firstWaits
)

var errNotReady = errors.New("is still not ready to send a snapshot")

// origin is one node's copy of a shard.
type origin struct {
	node  cluster.NodeName
	shard cluster.ShardID
}

// waits remembers the sources that were not ready in time.
type waits struct {
	mu     sync.Mutex
	longer map[origin]int
}

func (w *waits) allowed(o origin) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(w.longer[o], firstWaits)
}

// note takes the outcome of a request for a new snapshot.
func (w *waits) note(o origin, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case err == nil:
		delete(w.longer, o)
	case errors.Is(err, errNotReady):
		if w.longer == nil {
			w.longer = map[origin]int{}
		}
		w.longer[o] = min(2*max(w.longer[o], firstWaits), longestWaits)
	}
}
