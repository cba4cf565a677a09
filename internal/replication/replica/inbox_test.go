package replica

import (
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
	"weak"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/front"
)

func TestEntriesThatCannotCommitKeepFewChunksOfTheStream(t *testing.T) {
	const entries = 100
	r := newRig(t)
	a, b, c := r.start("a"), r.start("b"), r.start("c")
	r.open(1, a.as(cluster.Full), b.as(cluster.Full), c.as(cluster.Full))
	var mu sync.Mutex
	var chunks []weak.Pointer[byte]
	// Other chains fill a chunk between any two messages to b, and c hears nothing.
	r.carry.Store(new(func(to cluster.NodeName, message []byte) []byte {
		if to != "b" {
			return nil
		}
		chunk := append(make([]byte, 0, 256<<10), message...)
		mu.Lock()
		defer mu.Unlock()
		chunks = append(chunks, weak.Make(&chunk[0]))
		return chunk
	}))
	held := func() (entries int) {
		b.inside(func(r *replica) { entries, _ = r.chain.Uncommitted() })
		return entries
	}
	r.until("b has applied the opening entry", func() bool { return held() == 0 })
	client := a.connect()
	for n := range entries {
		// The head must find both together, or it could leave the second to gather more.
		a.inside(func(*replica) {
			client.sendAged(2*front.LongestGather, time.Hour, increment("early"+strconv.Itoa(n)))
			client.call(increment("late" + strconv.Itoa(n)))
		})
		r.until("b has another entry", func() bool { return held() > n })
		b.Tick()
		b.inside(func(*replica) {})
		b.inside(func(*replica) {})
	}
	runtime.GC()
	mu.Lock()
	defer mu.Unlock()
	if kept := len(slices.DeleteFunc(chunks, func(p weak.Pointer[byte]) bool { return p.Value() == nil })); kept > entries/5 {
		t.Fatalf("%d small entries keep %d chunks", entries, kept)
	}
}
