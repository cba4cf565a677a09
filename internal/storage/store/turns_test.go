package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/knownbug"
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
	var broken error
	if small.Applied().Seq == 0 {
		broken = fmt.Errorf("a shard with nothing unflushed was refused 16 bytes %d times, while %d entries of 399 kB passed it", rounds, passed)
		small.catchUp(heads[1].log)
	}
	knownbug.Shows(t, "small writes wait behind large ones of many other shards", broken)
}
