package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/wire"
)

// The shard with the small entry has an owner of its own, which each time comes last to the room that flushes have made.
func TestASmallEntryThatWaitsIsNotPassedOverByLargeOnes(t *testing.T) {
	const rounds = 4
	heads := openReplicas(t, newEnv(t, vfs.NewMem(), 64<<20), "large", "small")
	for range rounds {
		heads[0].write(put("k", make([]byte, 399_000)))
	}
	heads[1].write(put("k", make([]byte, 16)))

	e := newEnv(t, vfs.NewMem(), 32<<20)
	busy, small := openReplicas(t, e, numbered("busy", 95)...), openReplica(t, e, "small")
	passed := 0
	for round := range rounds {
		for _, r := range busy {
			if r.Apply(heads[0].log[r.Applied().Seq]) && round > 0 {
				passed++
			}
		}
		if small.Poll(); small.Apply(heads[1].log[0]) {
			break
		}
		for _, r := range busy {
			r.Flush()
		}
		busy[0].until(func() bool { return e.Unflushed() == 0 })
	}
	if small.Applied().Seq == 0 {
		t.Fatalf("a shard with nothing unflushed was refused 16 bytes %d times, while %d entries of 399 kB passed it", rounds, passed)
	}
}

// A replica lets go of entries that it has read back when its epoch changes, or other replicas need the memory.
func TestRoomIsNotKeptForAnEntryThatIsNoLongerOffered(t *testing.T) {
	heads := openReplicas(t, newEnv(t, vfs.NewMem(), 64<<20), "large", "small")
	heads[0].write(put("k", make([]byte, wire.MaxValue)))
	heads[1].write(put("k", make([]byte, 16)))

	e := newEnv(t, vfs.NewMem(), 32<<20)
	busy, small := openReplicas(t, e, numbered("busy", 20)...), openReplica(t, e, "small")
	for _, r := range busy {
		r.Apply(heads[0].log[0])
	}
	if !e.Starved() {
		t.Fatal("all of the entries had room")
	}
	for _, r := range busy {
		r.Flush()
	}
	busy[0].until(func() bool { return e.Unflushed() == 0 })
	for deadline := time.Now().Add(patience); !small.Apply(heads[1].log[0]); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the room is still kept")
		}
	}
	time.Sleep(turnLapses)
	for _, r := range busy {
		r.Poll()
	}
	if e.Starved() {
		t.Fatal("shards that ask for nothing count as starved")
	}
}
