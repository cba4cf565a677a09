package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheEndOfADraftBringsOnlyANearFlushForward(t *testing.T) {
	e := newEnv(t, vfs.NewMem(), 64<<20)
	large, small, s := openReplica(t, e, "large"), openReplica(t, e, "small"), saves{}
	flushes := func(r *replica, logNear bool) bool {
		before := r.frozen
		r.FlushIfNear(logNear)
		return r.frozen > before
	}
	small.write(add("gold", 1))
	if s.put(large, 0, 0); flushes(large, false) {
		t.Error("a shard flushed with the memory nearly empty")
	}
	for player := 1; 10*e.Memory.Active.Load() < 9*e.Memory.FlushFrom(); player++ {
		s.put(large, player, player)
	}
	if flushes(small, false) || !flushes(large, false) {
		t.Error("with the memory near its limit, the shard that flushed was not just the large one")
	}
	if !flushes(small, true) {
		t.Error("a shard did not flush although the log was about to ask")
	}
	s.check(large)
}
