package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testsize"
	"example.com/catena/internal/storage/store/packs"
)

// awaitPacksBelow waits for the collector, without calling it.
func (r *replica) awaitPacksBelow(limit int) {
	r.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(5 * time.Millisecond) {
		size := 0
		for _, table := range must(r.Database().Disk.Tables([]byte{packs.Space}, []byte{0xff})) {
			size += int(table.Size)
		}
		if size < limit {
			return
		}
		if time.Now().After(deadline) {
			r.t.Fatalf("the packs still have %d bytes, want under %d", size, limit)
		}
	}
}

func (s saves) deleteEvery(r *replica, n int) {
	for player := 0; player < len(s); player += n {
		r.write(wire.Op{Code: wire.OpDelete, Key: []byte(saveKey(player))})
		s[saveKey(player)] = nil
	}
}

func TestDeletedSavesAreCollectedAfterTheirFlush(t *testing.T) {
	r, s := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard"), saves{}
	for player := range 400 {
		s.put(r, player, player)
	}
	r.packSizes()
	s.deleteEvery(r, 2)
	r.flush()
	r.awaitPacksBelow(s.size() * 3 / 2)
	s.check(r)
}

func TestDeadSavesAreCollectedWhenTheDiskFillsWithoutAFlush(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	e := newEnv(t, vfs.NewMem(), 64<<20)
	e.Disk.LimitMerges(func(int64) bool { return !full.Load() })
	r, s := openReplica(t, e, "shard"), saves{}
	for round := range 8 {
		for player := range 100 {
			s.put(r, 100*round+player, player)
		}
		r.flush()
	}
	// Only a full disk minds so few.
	s.deleteEvery(r, 6)
	if size := total(r.packSizes()); size < s.size()*9/8 {
		t.Fatalf("the packs have %d bytes for %d, so there is nothing left to collect", size, s.size())
	}
	// The collector has had its look at the last flush by then.
	time.Sleep(100 * time.Millisecond)
	full.Store(true)
	r.awaitPacksBelow(s.size() * 9 / 8)
	s.check(r)
}

// change gives a save another content, makes it small, or deletes it alone or with nine neighbours.
func (s saves) change(r *replica, rng *rand.Rand) {
	player := rng.IntN(50)
	switch key := saveKey(player); rng.IntN(20) {
	case 0:
		prefix := key[:len("player000")]
		r.write(wire.Op{Code: wire.OpDeletePrefix, Key: []byte(prefix)})
		for other := range s {
			if strings.HasPrefix(other, prefix) {
				s[other] = nil
			}
		}
	case 1, 2:
		r.write(wire.Op{Code: wire.OpDelete, Key: []byte(key)})
		s[key] = nil
	case 3, 4:
		s[key] = []byte("small")
		r.write(put(key, s[key]))
	default:
		s.put(r, player, rng.IntN(1e6))
	}
}

// The collector also runs by itself meanwhile, so its censuses meet the flushes.
func TestCollectionKeepsJustTheLiveSavesThroughDeletesAndRestarts(t *testing.T) {
	t.Parallel()
	for seed := range testsize.Of(uint64(3)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, s, rng := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard"), saves{}, rand.New(rand.NewPCG(seed, 1))
			for range 40 {
				for range rng.IntN(60) {
					s.change(r, rng)
				}
				switch r.flush(); rng.IntN(8) {
				case 0:
					r.reopen()
				case 1, 2:
					if size := total(r.packSizes()); size > 3*s.size()+8*saveSize {
						t.Fatalf("the packs take %d bytes for %d live ones", size, s.size())
					}
					s.check(r)
				}
			}
			s.check(r)
		})
	}
}
