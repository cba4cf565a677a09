package replica

import (
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
	"weak"

	"example.com/catena/internal/base/cluster"
)

func TestAReplicaThatIsHeldUpKeepsNoChunkOfTheStream(t *testing.T) {
	chunk := []byte("a message, and those of other chains")
	var in inbox
	in.deliver(cluster.Peer{}, chunk[:9], nil)
	in.tick()
	in.deliver(cluster.Peer{}, chunk[:9], nil)
	var batch events
	in.take(&batch)
	prompt, late := batch.messages[0].body, batch.messages[1].body
	if &prompt[0] != &chunk[0] || &late[0] == &chunk[0] || string(late) != "a message" {
		t.Fatalf("got %q at %p and %q at %p, from %p", prompt, prompt, late, late, chunk)
	}
}

func TestAQueueThatIsFarBehindKeepsNoChunkOfTheStream(t *testing.T) {
	chunk := []byte("a frame, and those of other chains")
	var q queue
	for _, arrived := range []time.Duration{0, longQueueDelay, longQueueDelay + 1} {
		q.push(frame{body: chunk[:7], arrived: arrived}, minShare)
	}
	prompt, late := q.frames[1].body, q.frames[2].body
	if &prompt[0] != &chunk[0] || &late[0] == &chunk[0] || string(late) != "a frame" {
		t.Fatalf("got %q at %p and %q at %p, from %p", prompt, prompt, late, late, chunk)
	}
}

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
			client.sendAged(2*longestGather, time.Hour, increment("early"+strconv.Itoa(n)))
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
