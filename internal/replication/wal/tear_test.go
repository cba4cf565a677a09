package wal

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/store/packs"
)

const (
	heldSize = 500
	// bystander is a shard that logs no value.
	bystander = 9
)

func firstEpoch(seq cluster.Seq) cluster.Position { return cluster.Position{Epoch: 1, Seq: seq} }

// holder is a log in which a test chooses when each value is written.
type holder struct {
	*Log
	t   *testing.T
	mem *vfs.MemFS
	// gates has a channel for the byte that each held value is made of.
	gates    sync.Map
	releases []func()
	appendAt func(cluster.ShardID, cluster.Position)
}

func newHolder(t *testing.T) *holder {
	h := &holder{t: t, mem: vfs.NewCrashableMem()}
	h.Log, h.appendAt = openDrafting(t, heldDrafts{h.mem, &h.gates})
	t.Cleanup(func() {
		for _, release := range h.releases {
			release()
		}
		must(t, h.Close())
	})
	return h
}

type heldDrafts struct {
	vfs.FS
	gates *sync.Map
}

func (fs heldDrafts) OpenReadWrite(name string, c vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, c)
	if err == nil && strings.HasSuffix(name, ".draft") {
		f = heldDraft{f, fs.gates}
	}
	return f, err
}

type heldDraft struct {
	vfs.File
	gates *sync.Map
}

func (f heldDraft) WriteAt(b []byte, offset int64) (int, error) {
	if gate, held := f.gates.Load(b[heldSize/2]); held {
		gate.(chan struct{}) <- struct{}{}
		<-gate.(chan struct{})
	}
	return f.File.WriteAt(b, offset)
}

// hold appends an entry whose value is not written before release is called.
func (h *holder) hold(id cluster.ShardID, seq cluster.Seq) (_ chain.Ticket, release func()) {
	mark, gate := byte(200+len(h.releases)), make(chan struct{})
	h.gates.Store(mark, gate)
	s, e := h.Shard(id), cluster.Entry{Position: firstEpoch(seq), Payload: bytes.Repeat([]byte{mark}, heldSize)}
	ticket := s.AppendDrafting(e, []packs.Value{{Name: []byte{mark}, End: heldSize}})
	h.mu.Lock()
	first := len(s.extensions) == 1
	h.mu.Unlock()
	// Once the write has begun, the shard's next value cannot share it.
	if first {
		<-gate
	}
	release = sync.OnceFunc(func() {
		if !first {
			<-gate
		}
		h.gates.Delete(mark)
		close(gate)
	})
	h.releases = append(h.releases, release)
	return ticket, release
}

// await waits as a replica does.
func (h *holder) await(id cluster.ShardID, ticket chain.Ticket) {
	woken := wake.New()
	h.Shard(id).Notify(woken.Raise)
	for h.Shard(id).Synced() < ticket {
		<-woken
	}
}

// syncRecords waits for the rounds, and for no value.
func (h *holder) syncRecords() { h.await(bystander, h.Shard(bystander).Erase()) }

func (h *holder) cutPower() *vfs.MemFS { return h.mem.CrashClone(vfs.CrashCloneCfg{}) }

// requireHeld opens a log, whose shards must end at these entries and have lost none.
func requireHeld(t *testing.T, fs vfs.FS, lasts ...cluster.Seq) {
	t.Helper()
	l, _ := openDrafting(t, fs)
	for id, last := range lasts {
		var want []cluster.Span
		if last > 0 {
			want = []cluster.Span{{First: 1, Last: last}}
		}
		s := l.Shard(cluster.ShardID(id))
		if _, held := s.Held(); !slices.Equal(held, want) || s.Floor() != 0 || l.Damaged() {
			t.Errorf("shard %d holds %v above %d, not %v; damaged is %v", id, held, s.Floor(), want, l.Damaged())
		}
	}
	must(t, l.Close())
}

func TestOnlyItsOwnShardWaitsForADraftAndIsTornWithIt(t *testing.T) {
	h := newHolder(t)
	h.appendAt(0, firstEpoch(1))
	saved, _ := h.hold(0, 2)
	h.Shard(0).Append(entryAt(0, firstEpoch(3)))
	h.await(1, h.Shard(1).Append(entryAt(1, firstEpoch(1))))
	if h.Shard(0).Synced() >= saved || h.Synced() >= saved {
		t.Errorf("ticket %d counts as synced before its values", saved)
	}
	crashed := h.cutPower()
	requireHeld(t, crashed, 1, 1)

	// No later start takes the torn record for damage to the entry that has been logged again.
	l, appendAt := openDrafting(t, crashed)
	appendAt(0, firstEpoch(2))
	must(t, l.Close())
	requireHeld(t, crashed, 2, 1)
}

func TestATearTakesEveryKindOfLaterRecord(t *testing.T) {
	h := newHolder(t)
	h.appendAt(0, firstEpoch(1))
	h.hold(0, 2)
	s := h.Shard(0)
	s.SaveHistory(cluster.History{Promised: 2, Table: cluster.EpochTable{{Epoch: 2, Seq: 1}}})
	s.Disown(true)
	s.Erase()
	h.syncRecords()
	crashed := h.cutPower()
	requireHeld(t, crashed, 1)
	l, _ := openDrafting(t, crashed)
	if history, _ := l.Shard(0).Held(); history.Promised != 0 || l.Shard(0).Disowned() {
		t.Errorf("the shard has the history %v, and disowned is %v", history, l.Shard(0).Disowned())
	}
	must(t, l.Close())
}

// The entry that the start keeps is in the same segment as the torn record, and has the same position.
func TestATornRecordIsNoDamageToAnEarlierOneOfItsEntry(t *testing.T) {
	h := newHolder(t)
	h.appendAt(0, firstEpoch(1))
	h.hold(0, 2)
	h.Shard(0).Erase()
	h.hold(0, 1)
	h.syncRecords()
	crashed := h.cutPower()
	requireHeld(t, crashed, 1)
	requireHeld(t, crashed, 1)
}

func TestASyncedValueVouchesForNoLaterOne(t *testing.T) {
	for name, later := range map[string]cluster.ShardID{"of its shard": 0, "of another": 1} {
		t.Run(name, func(t *testing.T) {
			h := newHolder(t)
			first, release := h.hold(0, 1)
			second, _ := h.hold(later, 2-cluster.Seq(later))
			h.syncRecords()
			release()
			h.await(0, first)
			if h.syncRecords(); h.Shard(later).Synced() >= second {
				t.Errorf("ticket %d counts as synced before its values", second)
			}
			requireHeld(t, h.cutPower(), 1, 0)
		})
	}
}

func TestASyncedValueVouchesForNoEarlierOne(t *testing.T) {
	h := newHolder(t)
	h.hold(0, 1)
	second, release := h.hold(1, 1)
	release()
	h.await(1, second)
	h.syncRecords()
	requireHeld(t, h.cutPower(), 0, 1)
}

// leaveSegment returns once the next round is the first of a new segment.
func (h *holder) leaveSegment() {
	h.mu.Lock()
	h.leaveEarlyLocked()
	h.mu.Unlock()
	for left := false; !left; time.Sleep(time.Millisecond) {
		h.mu.Lock()
		left = !h.leaveEarly && h.writing == nil || h.writing != nil && h.writing.start == 0
		h.mu.Unlock()
	}
}

func TestACheckpointWaitsForTheValuesThatItLists(t *testing.T) {
	h := newHolder(t)
	h.appendAt(0, firstEpoch(1))
	h.hold(0, 2)
	h.leaveSegment()
	// Nothing shows that the writer waits, so it is given the time to do wrong.
	time.Sleep(50 * time.Millisecond)
	requireHeld(t, h.cutPower(), 1)
}

// The first value is synced while the second, far into its segment, holds up the next segment's first round.
func TestAMarkSpeaksOnlyOfItsOwnSegment(t *testing.T) {
	h := newHolder(t)
	h.Shard(bystander).Append(cluster.Entry{Position: firstEpoch(1), Payload: make([]byte, 10_000)})
	first, releaseFirst := h.hold(0, 1)
	_, releaseSecond := h.hold(1, 1)
	h.leaveSegment()
	h.hold(2, 1)
	releaseFirst()
	h.await(0, first)
	releaseSecond()
	h.syncRecords()
	requireHeld(t, h.cutPower(), 1, 1, 0)
}

func TestAReadWaitsForItsValues(t *testing.T) {
	h := newHolder(t)
	_, release := h.hold(0, 1)
	time.AfterFunc(50*time.Millisecond, release)
	if entries, err := h.Read(0, from(1), 1<<20); err != nil || len(entries) != 1 {
		t.Errorf("read %d entries, with the error %v", len(entries), err)
	}
}

func TestDamageToASyncedValueIsNoTearAfterALossOfPower(t *testing.T) {
	h := newHolder(t)
	h.appendAt(0, firstEpoch(1))
	h.Shard(0).Append(entryAt(0, firstEpoch(2)))
	h.syncRecords()
	h.requireLostWithItsDraft(h.cutPower())
}

// requireLostWithItsDraft removes the draft of shard 0's first entry. The second must stay, above a hole.
func (h *holder) requireLostWithItsDraft(crashed *vfs.MemFS) {
	h.t.Helper()
	h.mu.Lock()
	path := h.draftPath(h.shards[0].drafts[0].id)
	h.mu.Unlock()
	must(h.t, crashed.Remove(path))
	l, _ := openDrafting(h.t, crashed)
	if _, held := l.Shard(0).Held(); !slices.Equal(held, []cluster.Span{{First: 2, Last: 2}}) || l.Shard(0).Floor() != 1 {
		h.t.Errorf("it holds %v above the floor %d", held, l.Shard(0).Floor())
	}
	must(h.t, l.Close())
}

// Another shard's slow draft keeps any mark from being logged.
func TestDamageToACommittedValueIsNoTearWithoutAMark(t *testing.T) {
	h := newHolder(t)
	h.hold(1, 1)
	saved, release := h.hold(0, 1)
	release()
	h.await(0, saved)
	h.Shard(0).Committed(1)
	h.await(0, h.Shard(0).Append(entryAt(0, firstEpoch(2))))
	h.requireLostWithItsDraft(h.cutPower())
}

func TestAValueThatCommittedWithoutThisLogMayBeTorn(t *testing.T) {
	h := newHolder(t)
	h.Shard(0).Committed(2)
	h.hold(0, 1)
	h.Shard(0).Append(entryAt(0, firstEpoch(2)))
	h.syncRecords()
	requireHeld(t, h.cutPower(), 0)
}

// cachedDrafts is a file system after a failed sync, as on Linux. The page cache still
// has what was written, and counts it as clean, so that no later sync writes it.
type cachedDrafts struct {
	vfs.FS
	cache vfs.FS
}

func (fs cachedDrafts) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, ".draft") && !slices.Contains(options, vfs.OpenOption(Uncached{})) {
		return fs.cache.Open(name)
	}
	return fs.FS.Open(name)
}

func TestAStartBelievesNoValueThatOnlyThePageCacheHas(t *testing.T) {
	h := newHolder(t)
	h.appendAt(0, firstEpoch(1))
	saved, release := h.hold(0, 2)
	h.syncRecords()
	disk := h.cutPower()
	release()
	h.Await(saved)
	l, err := Open(testOptions(cachedDrafts{disk, h.mem}, func(err error) { t.Error(err) }))
	must(t, err)
	_, held := l.Shard(0).Held()
	if must(t, l.Close()); !slices.Equal(held, []cluster.Span{{First: 1, Last: 1}}) {
		t.Errorf("it holds %v", held)
	}
}
