package wal

import (
	"cmp"
	"errors"
	"flag"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testsize"
	"example.com/catena/internal/replication/chain"
)

const (
	testDir = "node/log"
	testCap = 64 << 10
)

var effort = flag.Int("effort", 1, "multiplies the number of seeds")

// testRounds has loops for all the logs that tests hold in a sync at once.
var testRounds = sync.OnceValue(func() *rounds.Pool {
	pool, err := rounds.Start(32)
	if err != nil {
		panic(err)
	}
	return pool
})

func testOptions(fs vfs.FS, fatal func(error)) Options {
	return Options{FS: fs, Dir: testDir, Rounds: testRounds(), SizeCap: testCap, FlushAfter: testCap / 2, Fatal: fatal}
}

func mustOpen(t testing.TB, o Options) *Log {
	t.Helper()
	if o.Fatal == nil {
		o.Fatal = func(err error) { t.Errorf("fatal: %v", err) }
	}
	o.Rounds = testRounds()
	l, err := Open(o)
	must(t, err)
	return l
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// inspect opens a log, reads all of it and closes it.
func inspect(fs vfs.FS) (m model, damaged bool, err error) {
	l, err := Open(testOptions(fs, func(error) {}))
	if err != nil {
		return m, false, err
	}
	m, err = observe(l)
	return m, l.Damaged(), errors.Join(err, l.Close())
}

// version is the model after the write with some ticket.
type version struct {
	model
	ticket chain.Ticket
	// ruledOut says for each shard that a later write of it has been reported as synced.
	ruledOut [modelShards]bool
	// shard is the one that the write changed.
	shard cluster.ShardID
}

// rig runs random operations on a log and on the model.
type rig struct {
	rng      *rand.Rand
	now      model
	absorbed [modelShards]cluster.Seq
	// configure, if set, changes the options of each start.
	configure func(*Options)
	// drafting has parts of most entries put in drafts.
	drafting bool

	mu  sync.Mutex
	log *Log
	// versions lists what the log may hold after a crash, oldest first.
	versions []version
}

func newRig(seed uint64) *rig {
	r := &rig{rng: rand.New(rand.NewPCG(seed, 0)), now: model{}.clone()}
	r.versions = []version{{model: r.now}}
	return r
}

// possibleLocked drops the versions that a synced ticket has ruled out, and returns the rest.
func (r *rig) possibleLocked() []version {
	for r.log != nil && len(r.versions) > 1 && r.versions[1].ticket <= r.log.Synced() {
		r.versions = r.versions[1:]
	}
	for i, v := range r.versions {
		if r.log != nil && v.ticket <= r.log.Shard(v.shard).Synced() {
			for older := range i {
				r.versions[older].ruledOut[v.shard] = true
			}
		}
	}
	return slices.Clone(r.versions)
}

// oneOf checks that got is the log as it was after some write. A shard whose values were torn
// may be as it was after an earlier one, but never before a write that it was told is synced.
func (r *rig) oneOf(versions []version, got model) error {
	if !r.drafting {
		return anyAllows(versions, func(v version) error { return v.allows(got) })
	}
	var errs []error
	for id := range got {
		left := slices.DeleteFunc(slices.Clone(versions), func(v version) bool { return v.ruledOut[id] })
		errs = append(errs, anyAllows(left, func(v version) error { return v.model[id].allows(id, got[id]) }))
	}
	return errors.Join(errs...)
}

func anyAllows(versions []version, allows func(version) error) error {
	errs := []error{errors.New("no version fits")}
	for _, v := range versions {
		err := allows(v)
		if err == nil {
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// open starts a log, checks what it recovered, and carries on from there.
func (r *rig) open(fs vfs.FS, fatal func(error)) error {
	r.mu.Lock()
	possible := r.possibleLocked()
	r.log = nil
	r.mu.Unlock()
	o := testOptions(fs, fatal)
	if r.configure != nil {
		r.configure(&o)
	}
	l, err := Open(o)
	if err != nil {
		return err
	}
	got, err := observe(l)
	if err == nil && l.Damaged() {
		err = errors.New("an intact log reports damage")
	}
	if err == nil {
		err = r.oneOf(possible, got)
	}
	if err != nil {
		return errors.Join(err, l.Close())
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.log, r.now, r.versions, r.absorbed = l, got, []version{{model: got}}, [modelShards]cluster.Seq{}
	return nil
}

func (r *rig) write(id cluster.ShardID, change func(*modelShard), do func(*Shard) chain.Ticket) {
	r.now = r.now.clone()
	change(&r.now[id])
	r.mu.Lock()
	defer r.mu.Unlock()
	r.versions = append(r.versions, version{model: r.now, ticket: do(r.log.Shard(id)), shard: id})
	r.possibleLocked()
}

func (r *rig) append(id cluster.ShardID, seq cluster.Seq) {
	p := cluster.Position{Epoch: r.now[id].history.Table.Owner(seq), Seq: seq}
	e := &modelEntry{epoch: p.Epoch}
	e.absorbed.Store(seq <= r.absorbed[id])
	r.write(id, func(s *modelShard) {
		if old := s.entries[seq]; old == nil || old.absorbed.Load() {
			s.entries[seq] = e
		}
	}, func(s *Shard) chain.Ticket {
		if r.drafting {
			return s.AppendDrafting(entryAt(id, p), valuesAt(id, p))
		}
		return s.Append(entryAt(id, p))
	})
}

func (r *rig) openEpoch(id cluster.ShardID, at cluster.Seq) {
	h := r.now[id].history
	h.Promised++
	h.Table = slices.DeleteFunc(slices.Clone(h.Table), func(p cluster.Position) bool { return p.Seq >= at })
	h.Table = append(h.Table, cluster.Position{Epoch: h.Promised, Seq: at})
	r.write(id, func(s *modelShard) {
		s.history = h
		maps.DeleteFunc(s.entries, func(seq cluster.Seq, _ *modelEntry) bool { return seq >= at })
	}, func(s *Shard) chain.Ticket { return s.SaveHistory(h) })
}

func (r *rig) absorb(id cluster.ShardID, upTo cluster.Seq) {
	r.absorbed[id] = upTo
	for seq, e := range r.now[id].entries {
		if seq <= upTo {
			e.absorbed.Store(true)
		}
	}
	r.log.Shard(id).Absorbed(upTo)
}

// step does one random operation. Shard 0 rarely absorbs, so it spills.
func (r *rig) step() error {
	id := cluster.ShardID(r.rng.IntN(modelShards))
	var last cluster.Seq
	for seq := range r.now[id].entries {
		last = max(last, seq)
	}
	near := func(distance int) cluster.Seq { return cluster.Seq(max(int(last)-r.rng.IntN(distance), 1)) }
	switch n := r.rng.IntN(200); {
	case len(r.now[id].history.Table) == 0:
		r.openEpoch(id, 1)
	case n < 110:
		r.append(id, last+1)
	case n < 118:
		r.append(id, last+2+cluster.Seq(r.rng.IntN(4)))
	case n < 135:
		r.append(id, near(12))
	case n < 140:
		r.openEpoch(id, near(6)+1)
	case n < 141:
		r.openEpoch(id, near(60))
	case n < 142:
		r.absorbed[id] = 0
		r.write(id, func(s *modelShard) { *s = modelShard{} }, (*Shard).Erase)
	case n < 144:
		r.absorb(id, near(math.MaxInt8))
	case n < 160 && id != 0:
		r.absorb(id, near(5))
	case n < 165:
		return r.compare()
	case n < 168:
		// Fit does this to a log that is larger than the rig's.
		r.log.mu.Lock()
		r.log.leaveEarlyLocked()
		r.log.mu.Unlock()
		fallthrough
	default:
		return r.log.awaitAll()
	}
	return nil
}

// compare checks the log against the model, or returns why the log has stopped. A stopped
// log takes no entries, and if it holds none either, no read reports its failure.
func (r *rig) compare() error {
	got, err := observe(r.log)
	r.log.mu.Lock()
	defer r.log.mu.Unlock()
	return cmp.Or(err, r.log.err, r.now.allows(got))
}

func (r *rig) steps(n int) error {
	for range n {
		if err := r.step(); err != nil {
			return err
		}
	}
	return nil
}

// seeds runs a parallel subtest for each seed.
func seeds(t *testing.T, n int, test func(t *testing.T, seed uint64)) {
	for seed := range uint64(testsize.Of(n) * *effort) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}
