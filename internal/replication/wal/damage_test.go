package wal

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
)

// target is a record that a test may damage.
type target struct {
	path string
	record
}

// closedLog returns a log that has been through a workload, and the records
// in the files that it needs. The mark that Close wrote is left out.
func closedLog(t *testing.T, seed uint64) (*vfs.MemFS, *rig, []target) {
	mem, r := vfs.NewCrashableMem(), newRig(seed)
	for _, steps := range []int{500, int(seed%2) * 100} {
		must(t, r.open(mem, func(err error) { t.Error(err) }))
		must(t, errors.Join(r.steps(steps), r.log.Close()))
	}
	// A last, quiet run leaves only files that the log needs.
	must(t, r.open(mem, func(err error) { t.Error(err) }))
	r.openEpoch(1, 1)
	r.append(1, 1)
	must(t, r.log.Close())
	var targets []target
	for _, f := range slices.Concat(r.log.neededSpillsLocked(), r.log.segments) {
		// Recovery ignores a spill while the segment it came from is still there.
		if f.spill && f.number >= slices.Concat(r.log.pinned, r.log.segments)[0].number {
			continue
		}
		data, err := r.log.load(f, f.used, nil)
		must(t, err)
		for rec := range records(data, f.salt) {
			targets = append(targets, target{r.log.path(f), *rec})
		}
	}
	final := targets[len(targets)-1]
	return mem, r, slices.DeleteFunc(targets, func(x target) bool { return x.path == final.path && x.offset >= final.synced })
}

func rewrite(t *testing.T, fs vfs.FS, path string, change func([]byte) []byte) {
	data, err := durable.ReadFile(fs, path)
	must(t, err)
	must(t, durable.ReplaceFile(fs, path, change(data)))
}

func flipBit(t *testing.T, fs vfs.FS, x target, rng *rand.Rand) {
	rewrite(t, fs, x.path, func(data []byte) []byte {
		data[int(x.offset)+rng.IntN(headerSize+len(x.Payload))] ^= 1 << rng.IntN(8)
		return data
	})
}

// salvaged requires a verdict of damage, and that each entry held is on its table.
func salvaged(t *testing.T, fs vfs.FS, what string) model {
	t.Helper()
	got, damaged, err := inspect(fs)
	if err != nil || !damaged {
		t.Fatalf("%s: damaged %v, error %v", what, damaged, err)
	}
	for id, s := range got {
		for seq, e := range s.entries {
			if s.history.Table.Owner(seq) != e.epoch {
				t.Fatalf("%s: shard %d holds %d.%d, which is not on %v", what, id, e.epoch, seq, s.history.Table)
			}
		}
	}
	return got
}

func TestFlippedBitInAnyRecord(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		mem, r, targets := closedLog(t, seed)
		for _, x := range targets {
			fs := mem.CrashClone(vfs.CrashCloneCfg{})
			flipBit(t, fs, x, r.rng)
			got := salvaged(t, fs, x.path)
			if x.kind == kindHistory || x.kind == kindErase || x.kind == kindDrop {
				continue
			}
			// All else costs at most the one entry that was hit.
			want := r.now.clone()
			if e := want[x.shard].entries[x.Seq]; x.kind == kindEntry && e != nil {
				want[x.shard].entries[x.Seq] = &modelEntry{epoch: e.epoch}
				want[x.shard].entries[x.Seq].absorbed.Store(true)
			}
			if x.kind == kindCheckpoint {
				// Absorbed entries that only this checkpoint had dropped may come back.
				for id := range got {
					maps.DeleteFunc(got[id].entries, func(seq cluster.Seq, _ *modelEntry) bool {
						return want[id].entries[seq] == nil
					})
				}
			}
			if err := want.allows(got); err != nil {
				t.Fatalf("after damage to kind %d in %s: %v", x.kind, x.path, err)
			}
		}
	})
}

func TestMissingTruncatedOrZeroedFile(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		mem, r, targets := closedLog(t, seed)
		for _, x := range slices.CompactFunc(targets, func(a, b target) bool { return a.path == b.path }) {
			for what, change := range map[string]func([]byte) []byte{
				"emptied":   func([]byte) []byte { return nil },
				"truncated": func(b []byte) []byte { return b[:x.end()] },
				"zeroed":    func(b []byte) []byte { return make([]byte, len(b)) },
			} {
				fs := mem.CrashClone(vfs.CrashCloneCfg{})
				rewrite(t, fs, x.path, change)
				salvaged(t, fs, what+" "+x.path)
			}
			fs := mem.CrashClone(vfs.CrashCloneCfg{})
			must(t, fs.Remove(x.path))
			salvaged(t, fs, "removed "+x.path)
		}
		must(t, mem.Remove(r.log.path(r.log.spare)))
		must(t, mem.Remove(r.log.path(r.log.filling.file)))
		salvaged(t, mem, "removed the two newest segments")
	})
}

func TestVerdictLastsUntilForgotten(t *testing.T) {
	seeds(t, 8, func(t *testing.T, seed uint64) {
		mem, r, targets := closedLog(t, seed)
		if seed%4 == 0 {
			must(t, errors.Join(mem.Remove(r.log.path(r.log.spare)), durable.SyncDir(mem, testDir)))
		} else {
			flipBit(t, mem, targets[r.rng.IntN(len(targets))], r.rng)
		}
		var crashes []*vfs.MemFS
		var mu sync.Mutex
		l := mustOpen(t, testOptions(hooked(mem, func(errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, powerLoss(mem, r.rng))
			return nil
		}), nil))
		must(t, l.Close())
		for _, fs := range append(crashes, mem) {
			salvaged(t, fs, "after a crash")
		}

		l = mustOpen(t, testOptions(mem, nil))
		must(t, l.ForgetDamage())
		kept, err := observe(l)
		mem = powerLoss(mem, r.rng)
		must(t, errors.Join(err, l.Close()))
		// The scarred files go on to be evicted like any others.
		r.log, r.versions = nil, []version{{model: kept}}
		crashEverywhere(t, mem, r, 4)
	})
}

// scribble flips a bit in the first entry of a log that is open.
func scribble(t *testing.T, l *Log) (again func()) {
	l.mu.Lock()
	f := l.segments[0]
	l.mu.Unlock()
	data, err := l.load(f, testCap, nil)
	must(t, err)
	for r := range records(data, f.salt) {
		if r.kind == kindEntry {
			flip := func() {
				h, err := l.fs.OpenReadWrite(l.path(f), vfs.WriteCategoryUnspecified)
				must(t, err)
				r.Payload[0] ^= 1
				_, err = h.WriteAt(r.Payload[:1], int64(r.offset+headerSize))
				must(t, errors.Join(err, h.Sync(), h.Close()))
			}
			flip()
			return flip
		}
	}
	t.Fatal("the first segment has no entry")
	return nil
}

func TestAVerdictThatRelease020RecordedStands(t *testing.T) {
	mem := vfs.NewCrashableMem()
	l := mustOpen(t, testOptions(mem, nil))
	l.mu.Lock()
	err := l.awaitLocked(l.noteLocked(kindDamageFound, 0, nil))
	l.mu.Unlock()
	must(t, err)
	salvaged(t, mem.CrashClone(vfs.CrashCloneCfg{}), "after a crash")
	must(t, l.Close())
}

func TestIdleLogConfirmsItsLastRound(t *testing.T) {
	mem := vfs.NewCrashableMem()
	l := mustOpen(t, testOptions(mem, nil))
	ticket := l.Shard(0).Append(sized(1, 100))
	l.mu.Lock()
	err := l.awaitLocked(ticket + 1)
	l.mu.Unlock()
	must(t, err)
	scribble(t, l)
	salvaged(t, mem.CrashClone(vfs.CrashCloneCfg{}), "the last entry")
	must(t, l.Close())
}

// The record that dropped the first entry is recycled, but its bytes stay in a spill.
func TestSalvageRevivesNothingThatACheckpointOmits(t *testing.T) {
	mem := vfs.NewMem()
	l := mustOpen(t, testOptions(mem, nil))
	s, busy := l.Shard(0), l.Shard(1)
	s.SaveHistory(cluster.History{Promised: 1, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}})
	s.Append(sized(1, 10))
	s.Append(sized(3, 10))
	busy.Absorbed(1000)
	for seq := cluster.Seq(1); seq <= 400; seq++ {
		if busy.Append(sized(seq, 1000)); seq == 200 {
			s.Absorbed(1)
		}
		must(t, l.awaitAll())
	}
	must(t, errors.Join(l.Close(), mem.Remove(l.path(l.spare))))
	l = mustOpen(t, testOptions(mem, nil))
	if _, spans := l.Shard(0).Held(); !l.Damaged() || !slices.Equal(spans, []cluster.Span{{First: 3, Last: 3}}) {
		t.Errorf("damaged %v, held %v", l.Damaged(), spans)
	}
	must(t, l.Close())
}
