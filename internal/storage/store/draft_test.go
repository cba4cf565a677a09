package store

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/wal"
	"example.com/catena/internal/storage/diskmeter"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/record"
)

// loggingReplica logs each entry before it applies it, as a member of a chain does.
type loggingReplica struct {
	*replica
	wal *wal.Log
	// written counts the database's own writes.
	written *diskmeter.Meter
}

func openLog(t *testing.T, fs vfs.FS) *wal.Log {
	pool := must(rounds.Start(2))
	t.Cleanup(pool.Close)
	return must(wal.Open(wal.Options{FS: fs, Dir: "node/log", Rounds: pool, SizeCap: 64 << 20, FlushAfter: 32 << 20, Fatal: func(err error) { t.Error(err) }}))
}

func openLogging(t *testing.T, fs vfs.FS) *loggingReplica {
	l := &loggingReplica{wal: openLog(t, fs), written: &diskmeter.Meter{FS: fs}}
	t.Cleanup(func() { check(t, l.wal.Close()) })
	e := newEnv(t, l.written, 64<<20)
	e.Drafts = l.wal.Drafts
	l.replica = openReplica(t, e, "node/shard")
	// The log prepares drafts once some shard has wanted one.
	for seq := cluster.Seq(1); ; seq++ {
		primer := cluster.Entry{Position: cluster.Position{Epoch: 1, Seq: seq}, Payload: []byte("x")}
		l.wal.Shard(1).AppendDrafting(primer, []packs.Value{{Name: primer.Payload, End: 1}})
		drafts, done := l.wal.Drafts(1, seq)
		if done(); len(drafts) > 0 {
			return l
		}
		time.Sleep(time.Millisecond)
	}
}

// logAll does not outrun the log's drafter, which makes drafts in the background. An entry that finds none is logged whole.
func (l *loggingReplica) logAll(entries []cluster.Entry) {
	for _, e := range entries {
		for l.wal.LacksDrafts() {
			time.Sleep(time.Millisecond)
		}
		l.wal.Await(l.wal.Shard(0).AppendDrafting(e, record.ValuesToDraft(e.Payload)))
	}
}

func (l *loggingReplica) packBytes() int { return int(l.written.WrittenFor(diskmeter.Packs)) }

// savingHistory has entries with one save each, of which every fourth is too small for a draft.
func savingHistory(t *testing.T, entries, players int) (*history, saves) {
	r, want := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "source"), saves{}
	for n := range entries {
		key, value := saveKey(n%players), saveOf(n)
		if n%4 == 3 {
			value = value[:packs.Least]
		}
		want[key] = value
		r.write(add("n", 1), put(key, value), put("last", value[:8]))
	}
	return &history{t, r.log, map[cluster.Seq][16]byte{}}, want
}

func TestAFlushDoesNotWriteDraftedValuesAgain(t *testing.T) {
	h, want := savingHistory(t, 400, 400)
	r := openLogging(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		// The log's drafter is slow to make spares, as on a busy machine.
		if op.Kind == errorfs.OpFilePreallocate && bytes.HasSuffix([]byte(op.Path), []byte(".draft")) {
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	})))
	// The log is ahead of each flush.
	for end := 100; end <= len(h.log); end += 100 {
		r.logAll(h.log[r.Applied().Seq:min(end+2, len(h.log))])
		r.catchUp(h.log[:end])
		r.flush()
	}
	if written := r.packBytes(); written > want.size()/10 {
		t.Errorf("the flushes wrote %d bytes for %d of values", written, want.size())
	}
	if stored := total(r.packSizes()); stored != want.size() {
		t.Errorf("the packs have %d bytes of values, not %d", stored, want.size())
	}
	want.check(r.replica)
	other := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "other")
	other.install(bytes.NewReader(r.snapshot()))
	want.check(other)
	if r.checksum() != h.sum(cluster.Seq(len(h.log))) {
		t.Error("the state differs from that of a replica with no drafts")
	}
	// The log still has every entry.
	for _, e := range h.log {
		if got := must(r.wal.Read(0, cluster.Span{First: e.Seq, Last: e.Seq}, 1)); len(got) != 1 || !bytes.Equal(got[0].Payload, e.Payload) {
			t.Fatalf("entry %v is lost or wrong", e.Position)
		}
	}
}

func TestValuesThatDiedInADraftGiveTheirSpaceBack(t *testing.T) {
	for _, players := range []int{4, 120} {
		h, want := savingHistory(t, 200, players)
		r := openLogging(t, vfs.NewMem())
		r.logAll(h.log)
		r.catchUp(h.log)
		r.packSizes()
		if size := r.env.SizeOf("node/shard"); size > int64(want.size())*4/3+256<<10 {
			t.Errorf("the database has %d bytes for %d of values", size, want.size())
		}
		want.check(r.replica)
	}
}

func TestADroppedEntrysValueIsNeverStored(t *testing.T) {
	entryWith := func(content int, epoch cluster.Epoch) cluster.Entry {
		source := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "source")
		source.write(put(saveKey(0), saveOf(content)))
		return cluster.Entry{Position: cluster.Position{Epoch: epoch, Seq: 1}, Payload: source.log[0].Payload}
	}
	r, kept := openLogging(t, vfs.NewMem()), entryWith(2, 2)
	r.logAll([]cluster.Entry{entryWith(1, 1)})
	r.wal.Shard(0).SaveHistory(cluster.History{Promised: 2, Table: cluster.EpochTable{kept.Position}})
	r.wal.Await(r.wal.Shard(0).Append(kept))
	r.apply(kept)
	saves{saveKey(0): saveOf(2)}.check(r.replica)
}

func TestALogOnAnotherFileSystemCostsOnlyASecondWrite(t *testing.T) {
	h, want := savingHistory(t, 20, 20)
	r := openLogging(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink && bytes.HasSuffix([]byte(op.Path), []byte(".draft")) {
			return syscall.EXDEV
		}
		return nil
	})))
	r.logAll(h.log)
	r.catchUp(h.log)
	want.check(r.replica)
	if r.packBytes() < want.size() {
		t.Errorf("the flush wrote only %d bytes", r.packBytes())
	}
}

// After any loss of power, the database and the log together have every entry that was synced.
func TestCrashAtEveryFileOperationWithDrafts(t *testing.T) {
	t.Parallel()
	h, _ := savingHistory(t, 9, 7)
	fs := newCrashFS()
	r := openLogging(t, fs)
	for i, e := range h.log {
		r.logAll(h.log[i : i+1])
		fs.promise(promise{durable: e.Seq})
		if i%4 == 3 {
			r.catchUp(h.log[:i])
			r.flush()
		}
	}
	if r.packBytes() > 3*saveSize {
		t.Errorf("the flushes wrote %d bytes, so they took no drafts", r.packBytes())
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	random := rand.New(rand.NewPCG(1, 1))
	for image, p := range fs.images {
		if p.durable == 0 {
			continue
		}
		image = image.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
		log := openLog(t, image)
		withReplica(t, image, "node/shard", func(r *replica) {
			for _, e := range must(log.Read(0, cluster.Span{First: r.Applied().Seq + 1, Last: cluster.Seq(len(h.log))}, 64<<20)) {
				r.apply(e)
			}
			if seq := r.Applied().Seq; log.Damaged() || seq < p.durable || r.checksum() != h.sum(seq) {
				t.Fatalf("came back at %d, against %+v:\n%s", seq, p, image)
			}
		})
		check(t, log.Close())
	}
}
