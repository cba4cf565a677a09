package front

import (
	"math"
	"testing"
	"time"

	"example.com/catena/internal/base/memory/ledger"
)

func newQueue() *Queue { return &Queue{lease: ledger.New(128 << 10).Calls.Lease()} }

func sized(bytes int, arrived time.Duration) frame {
	return frame{body: make([]byte, bytes), arrived: arrived}
}

func TestAQueueRefusesWhenFullOrBehind(t *testing.T) {
	q := newQueue()
	for i, step := range []struct {
		frame
		limit    int
		accepted bool
	}{
		{sized(150, 0), 100, true},
		{sized(1, 0), 100, false},
		{sized(1, MaxQueueDelay), 200, true},
		{sized(1, MaxQueueDelay+1), 200, false},
	} {
		if accepted, _ := q.push(step.frame, step.limit); accepted != step.accepted {
			t.Errorf("frame %d: accepted is %v", i, accepted)
		}
	}
	if old := q.takeOlder(nil, MaxQueueDelay); len(old) != 1 || q.bytes != 1 {
		t.Errorf("took %d old frames, and left %d bytes", len(old), q.bytes)
	}
}

func TestAQueueWakesOnceItHasWhatWasAskedFor(t *testing.T) {
	q := newQueue()
	wakes := func() bool {
		_, wake := q.push(sized(10, 0), math.MaxInt)
		return wake
	}
	if !wakes() || wakes() {
		t.Fatal("want one wake until the replica looks")
	}
	if len(q.take(nil, 40, math.MaxInt)) != 0 || wakes() || !wakes() {
		t.Fatal("want nothing taken, and no wake, before 40 bytes are queued")
	}
	if taken := q.take(nil, 40, 25); len(taken) != 3 || !wakes() {
		t.Fatalf("took %d frames, want 3 and then a wake", len(taken))
	}
}

func TestAQueueGathersOnlyForSoLong(t *testing.T) {
	q := newQueue()
	q.Await(1000)
	for _, arrived := range []time.Duration{0, LongestGather - 1, LongestGather} {
		if _, wake := q.push(sized(10, arrived), math.MaxInt); wake != (arrived == LongestGather) {
			t.Fatalf("a frame after %v: wake is %v", arrived, wake)
		}
	}
	if taken := q.take(nil, 1000, math.MaxInt); len(taken) != 3 {
		t.Fatalf("took %d frames, want all 3", len(taken))
	}
}
