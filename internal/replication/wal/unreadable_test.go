package wal

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/packs"
)

// withBadValue returns the disk after a loss of power, with a bad block under the newest value of shard 0.
func (h *holder) withBadValue() *badBlockFS {
	h.mu.Lock()
	defer h.mu.Unlock()
	d := h.shards[0].drafts[len(h.shards[0].drafts)-1]
	fs := &badBlockFS{FS: h.cutPower(), offset: int64(d.values[len(d.values)-1].Offset)}
	fs.path.Store(new(h.draftPath(d.id)))
	return fs
}

// That is how ext4 answers, until it is mounted again, for a write that found a thin pool full.
// But it may as well be a value that was synced and acknowledged, so only its bytes can tell.
func TestAnUnreadableLastValueIsATornEndOnlyOnceItIsRead(t *testing.T) {
	h := newHolder(t)
	h.appendAt(0, firstEpoch(1))
	h.Shard(0).Committed(1)
	h.hold(0, 2)
	h.syncRecords()
	fs := h.withBadValue()
	l, _ := openDrafting(t, fs)
	if _, unread := l.Unread(); !unread || l.Damaged() {
		t.Errorf("the log vouches for its end, or is damaged (%v)", l.Damaged())
	}
	must(t, l.Close())
	requireHeld(t, fs.FS, 1)
}

func TestABadBlockUnderASyncedValueCostsThatEntryAlone(t *testing.T) {
	h := newHolder(t)
	h.Shard(0).Append(entryAt(0, firstEpoch(1)))
	h.appendAt(0, firstEpoch(2))
	h.Shard(0).Append(entryAt(0, firstEpoch(3)))
	h.syncRecords()
	l, _ := openDrafting(t, h.withBadValue())
	entries, err := l.Read(0, from(1), 1<<20)
	must(t, err)
	losses, held := l.Shard(0).Losses(), heldBy(l, 0)
	if len(entries) != 1 || len(losses) != 1 || losses[0].Span != (cluster.Span{First: 2, Last: 2}) || l.Shard(0).Floor() != 0 ||
		!slices.Equal(held, []cluster.Span{{First: 1, Last: 3}}) {
		t.Errorf("read %d entries; it has lost %v, and holds %v above the floor %d", len(entries), losses, held, l.Shard(0).Floor())
	}
	if entries, err = l.Read(0, from(3), 1<<20); len(entries) != 1 || err != nil {
		t.Errorf("read %d entries after it, with the error %v", len(entries), err)
	}
	must(t, l.Close())
}

// Shard 0's entries lie on both sides of the bad block, near enough to be read together.
func TestABadBlockBetweenAShardsEntriesCostsItNothing(t *testing.T) {
	for _, byKeeper := range []bool{false, true} {
		fs := &badBlockFS{FS: vfs.NewMem(), offset: blockSize}
		o := testOptions(fs, nil)
		o.SizeCap, o.FlushAfter = 1<<20, 1<<20
		l := mustOpen(t, o)
		l.mu.Lock()
		start, path := int(l.filling.end()), l.path(l.filling.file)
		for i, size := range []int{blockSize - start, blockSize, 2 * headerSize} {
			r := record{kind: kindEntry, shard: cluster.ShardID(i % 2), Entry: sized(cluster.Seq(1+i/2), size-headerSize)}
			l.shardLocked(r.shard).appendLocked(&r, payloadSum(r.Payload))
		}
		l.mu.Unlock()
		must(t, l.Close())
		l = mustOpen(t, o)
		if fs.path.Store(&path); byKeeper {
			evict(t, l)
		}
		if entries, err := l.Read(0, from(1), 1<<20); len(entries) != 2 || err != nil || len(l.Shard(0).Losses()) > 0 {
			t.Errorf("read %d entries, with the error %v", len(entries), err)
		}
		must(t, l.Close())
	}
}

// hiccupFS fails one opening of a file, once it is told to.
type hiccupFS struct {
	vfs.FS
	due atomic.Bool
}

func (fs *hiccupFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, ".log") && fs.due.Swap(false) {
		return nil, syscall.EIO
	}
	return fs.FS.Open(name, options...)
}

func TestAnErrorThatHasPassedLosesNothing(t *testing.T) {
	fs := &hiccupFS{FS: vfs.NewMem()}
	l := twoShards(t, testOptions(fs, nil))
	fs.due.Store(true)
	if entries, err := l.Read(0, from(1), 1); len(entries) != 1 || err != nil || len(l.Shard(0).Losses()) > 0 || fs.due.Load() {
		t.Errorf("read %d entries, with the error %v", len(entries), err)
	}
	must(t, l.Close())
}

func TestAnUnreadableSpareCountsOnlyOnceTheLogNamesIt(t *testing.T) {
	for _, named := range []bool{false, true} {
		fs := &badBlockFS{FS: vfs.NewMem()}
		l := twoShards(t, testOptions(fs, nil))
		must(t, l.Close())
		spare := l.spare
		if !named {
			var err error
			spare, err = l.prepareSegment(spare.number, spare.size, nil)
			must(t, err)
			must(t, spare.close())
		}
		fs.path.Store(new(l.path(spare)))
		l = mustOpen(t, testOptions(fs, nil))
		if _, unread := l.Unread(); unread != named || l.Damaged() || len(heldBy(l, 0)) != 1 {
			t.Errorf("named is %v and damaged %v; shard 0 holds %v", named, l.Damaged(), heldBy(l, 0))
		}
		must(t, l.Close())
	}
}

// The payload changes after its check, and before the log makes the sums of its parts.
func TestTheLogKeepsTheHeadsSum(t *testing.T) {
	for _, drafted := range []bool{false, true} {
		h := newHolder(t)
		var sums []cluster.EntrySum
		for seq := range cluster.Seq(2) {
			e := cluster.Entry{Position: firstEpoch(1 + seq), Payload: bytes.Repeat([]byte{byte(1 + seq)}, heldSize)}.Summed()
			e.Payload[0] ^= byte(seq)
			var values []packs.Value
			if sums = append(sums, e.Sum); drafted {
				values = []packs.Value{{Name: []byte{byte(seq)}, End: heldSize}}
			}
			h.await(0, h.Shard(0).AppendDrafting(e, values))
		}
		h.syncRecords()
		entries, err := h.Read(0, from(1), 1<<20)
		if must(t, err); len(entries) != 1 || entries[0].Sum != sums[0] || len(h.Shard(0).Losses()) != 1 || drafted != (len(h.Shard(0).drafts) > 0) {
			t.Errorf("drafted is %v, and it reads %d entries", drafted, len(entries))
		}
		if !drafted {
			continue
		}
		l, _ := openDrafting(t, h.cutPower())
		if entries, err = l.Read(0, from(1), 1<<20); len(entries) != 1 || entries[0].Sum != sums[0] || err != nil {
			t.Errorf("after a start it reads %d entries, with the error %v", len(entries), err)
		}
		must(t, l.Close())
	}
}
