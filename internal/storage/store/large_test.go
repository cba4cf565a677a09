package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

const saveSize = 52_000

func saveKey(player int) string { return fmt.Sprintf("player%04d/save", player) }

func saveOf(n int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%07d.", n), saveSize/8)
}

// saves is what a replica should hold. A deleted key stays, with no bytes.
type saves map[string][]byte

func (s saves) put(r *replica, player, content int) {
	s[saveKey(player)] = saveOf(content)
	r.write(put(saveKey(player), saveOf(content)))
}

// check reads every key from the disk.
func (s saves) check(r *replica) {
	r.t.Helper()
	r.chill()
	for key, want := range s {
		if got := r.get(key).Bytes; !bytes.Equal(got, want) {
			r.t.Fatalf("%s is %.16q, want %.16q", key, got, want)
		}
	}
}

func (s saves) size() (size int) {
	for _, value := range s {
		size += len(value)
	}
	return size
}

// packSizes collects, and returns the size of each pack. It fails if they are not in order and apart.
func (r *replica) packSizes() (sizes []int) {
	r.t.Helper()
	r.flush()
	d := r.Database()
	check(r.t, d.Collector.Collect(r.t.Context()))
	var end []byte
	for _, table := range must(d.Disk.Tables([]byte{packs.Space}, []byte{0xff})) {
		if table.First[0] != packs.Space || bytes.Compare(table.First, end) <= 0 {
			r.t.Fatalf("the table from %q overlaps another", table.First)
		}
		size := 0
		check(r.t, d.Disk.Read(func(reader *disk.Reader) error {
			return reader.Scan(table.First, table.Last, func(_, value []byte) (bool, error) { size += len(value); return true, nil })
		}))
		sizes, end = append(sizes, size), table.Last
	}
	return sizes
}

func total(numbers []int) (sum int) {
	for _, n := range numbers {
		sum += n
	}
	return sum
}

func TestMergesOfCountersRewriteNoLargeValue(t *testing.T) {
	const players = 100
	fs := vfs.NewMem()
	r, want := openReplica(t, newEnv(t, fs, 64<<20), "s"), saves{}
	large := func() []string {
		return slices.Sorted(slices.Values(slices.DeleteFunc(must(fs.List("s/db-1")), func(name string) bool {
			info, err := fs.Stat("s/db-1/" + name)
			return err != nil || !disk.HoldsData(name) || info.Size() < players*saveSize
		})))
	}
	for n := range players {
		want.put(r, n, n)
	}
	r.flush()
	before := large()
	// That is more layers than level 0 takes, so it is merged.
	for range 60 {
		for n := 0; n < players; n += 9 {
			r.write(add(strings.Replace(saveKey(n), "save", "gold", 1), 1))
		}
		r.flush()
	}
	if after := large(); len(before) != 1 || !slices.Equal(before, after) {
		t.Errorf("the saves were in %v, and are in %v", before, after)
	}
	want.check(r)
}

func TestDeadLargeValuesGiveTheirSpaceBack(t *testing.T) {
	const players = 400
	for name, kill := range map[string]func(key string) (wire.Op, []byte){
		"replaced": func(key string) (wire.Op, []byte) { return put(key, saveOf(0)), saveOf(0) },
		"shrunk":   func(key string) (wire.Op, []byte) { return put(key, []byte("x")), []byte("x") },
		"deleted":  func(key string) (wire.Op, []byte) { return wire.Op{Code: wire.OpDelete, Key: []byte(key)}, nil },
		"deleted by prefix": func(key string) (wire.Op, []byte) {
			return wire.Op{Code: wire.OpDeletePrefix, Key: []byte(strings.TrimSuffix(key, "save"))}, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, want := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "s"), saves{}
			r.forgetful = true
			for n := range players {
				want.put(r, n, n)
			}
			order := rand.New(rand.NewPCG(1, 1)).Perm(players)
			for _, part := range [][]int{order[:players*9/10], order[players*9/10:]} {
				r.flush()
				for _, n := range part {
					var op wire.Op
					op, want[saveKey(n)] = kill(saveKey(n))
					r.write(op)
				}
				if size := total(r.packSizes()); size > want.size()*3/2 {
					t.Fatalf("the packs take %d bytes for %d live ones", size, want.size())
				}
				want.check(r)
			}
		})
	}
}

func TestSmallPacksAreMerged(t *testing.T) {
	r, want := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "s"), saves{}
	for n := range 100 {
		want.put(r, n, n)
		r.flush()
	}
	if sizes := r.packSizes(); len(sizes) > 20 || total(sizes) != want.size() {
		t.Errorf("the packs have %v bytes", sizes)
	}
	want.check(r)
}

func TestCrashAtEveryFileOperationOfACollection(t *testing.T) {
	t.Parallel()
	source := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "source")
	for n := range 24 {
		source.write(put(saveKey(n%(2+n%5)), saveOf(n)[:packs.Least]))
	}
	h, fs := &history{t, source.log, map[cluster.Seq][16]byte{}}, newCrashFS()
	withReplica(t, fs, "node/shard", func(r *replica) {
		for end := 6; end <= len(h.log); end += 6 {
			r.catchUp(h.log[:end])
			if sizes := r.packSizes(); len(sizes) != 1 {
				t.Fatalf("the packs have %v bytes", sizes)
			}
			fs.promise(promise{durable: r.Durable().Seq})
		}
	})
	for image, p := range fs.images {
		h.checkImage(image, p)
	}
}

// A restore brings versions in the order of their keys, and equal ones from different shards.
func TestRestoredLargeValuesOverlapNoPack(t *testing.T) {
	const players = 200
	r, want := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "s"), saves{}
	r.commitRecords(&record.BeginRestore{Backup: "b", Version: 50})
	var all []byte
	for n := range players {
		rec := record.Row{Kind: record.KeyRow, Partition: []byte("p"), Name: []byte(saveKey(n)), Value: wire.Value{Kind: wire.Bytes, Version: wire.Version(1 + n*7%50), Bytes: saveOf(n)}}
		want[saveKey(n)], all = saveOf(n), rec.Append(all)
		r.commitRecords(&record.LoadRows{Backup: "b", After: uint64(n), Rows: rec.Append(nil)})
		switch n % 60 {
		case 19, 39:
			r.flush()
		case 59:
			r.chill()
		}
	}
	r.commitRecords(&record.FinishRestore{Backup: "b"})
	if sizes := r.packSizes(); total(sizes) != want.size() {
		t.Errorf("the packs have %v bytes", sizes)
	}
	if !bytes.Equal(encodeCapture(t, r.Capture()), all) {
		t.Error("a capture differs from what was restored")
	}
	for n := range players * 3 / 4 {
		want.put(r, n*4/3, players+n)
	}
	r.packSizes()
	want.check(r)
}

func TestACaptureKeepsValuesThatAreCollected(t *testing.T) {
	r, want := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "s"), saves{}
	for n := range 20 {
		want.put(r, n, n)
	}
	capture, got := r.Capture(), saves{}
	r.write(wire.Op{Code: wire.OpDeletePrefix})
	if sizes := r.packSizes(); len(sizes) > 0 {
		t.Fatalf("the packs have %v bytes", sizes)
	}
	keep := func(rec *record.Row, _ engine.Cursor) error {
		got[string(rec.Name)] = bytes.Clone(rec.Value.Bytes)
		return nil
	}
	check(t, capture.Scan(engine.Selection{KeysOnly: true}, engine.Cursor{}, engine.Visitor{Record: keep, Interrupt: func() {}}))
	check(t, capture.Discard())
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the capture has %v", slices.Sorted(maps.Keys(got)))
	}
}

func TestACollectedValueIsToldFromALostOne(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "s")
	saves{}.put(r, 0, 0)
	r.flush()
	db, key := r.Database().Disk, rows.AppendStored(nil, rows.Data, []byte("p"), []byte(saveKey(0)))
	var stored []byte
	check(t, db.Read(func(reader *disk.Reader) error { stored = bytes.Clone(must(reader.Get(key))); return nil }))
	saves{}.put(r, 0, 1)
	r.packSizes()
	collected := false
	check(t, engine.ReadRow(db, key, stored, true, func(v wire.Value, partial bool) { collected = partial && v.Version == 1 }))
	if !collected {
		t.Error("the old value does not come as a partial one")
	}

	r.chill()
	check(t, r.Database().Disk.Replace(t.Context(), []byte{packs.Space}, []byte{0xff}, r.env.Classes.Checksums, func(*disk.Batch) error { return nil }))
	if o := r.outcome(readOf(wire.Op{Code: wire.OpGet, Key: []byte(saveKey(0))})); o.Status != wire.Retryable || !r.Damaged() {
		t.Errorf("got %+v, and damaged is %v", o, r.Damaged())
	}
}

func TestUnreadLargeValuesLeaveMemoryAtTheirFlush(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "s")
	for n := range 500 {
		saves{}.put(r, n%50, n)
	}
	if used := r.env.Pool.Used(); used > 60*saveSize {
		t.Errorf("50 saves take %d bytes", used)
	}
	r.flush()
	if used := r.env.Pool.Used(); used > 10*saveSize {
		t.Errorf("the flushed saves take %d bytes", used)
	}
	if applied, flushed := r.env.LargeValues(); applied != 500 || flushed != 50 {
		t.Errorf("%d were applied and %d flushed", applied, flushed)
	}
}
