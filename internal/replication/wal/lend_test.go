package wal

import (
	"bytes"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/storage/store/packs"
)

// appendValue appends an entry that is one drafted value, and does not wait for it.
func appendValue(l *Log, seq cluster.Seq) (value []byte) {
	value = bytes.Repeat([]byte{byte(seq)}, 500)
	l.Shard(0).AppendDrafting(cluster.Entry{Position: cluster.Position{Epoch: 1, Seq: seq}, Payload: value}, []packs.Value{{Name: []byte{byte(seq)}, End: len(value)}})
	return value
}

func syncsADraft(op errorfs.Op) bool {
	return strings.HasSuffix(op.Path, ".draft") && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData)
}

// A member can apply and flush an entry that its own log has yet to sync.
func TestADraftIsLentOnlyOnceItIsSynced(t *testing.T) {
	mem := vfs.NewCrashableMem()
	l, _ := openDrafting(t, hooked(mem, func(op errorfs.Op) error {
		if syncsADraft(op) {
			time.Sleep(50 * time.Millisecond)
		}
		return nil
	}))
	defer func() { must(t, l.Close()) }()
	value := appendValue(l, 1)
	drafts, done := l.Drafts(0, 1)
	defer done()
	if content, err := durable.ReadFile(mem.CrashClone(vfs.CrashCloneCfg{}), drafts[0].Path); err != nil || !bytes.Contains(content, value) {
		t.Errorf("after a loss of power the draft has %d bytes, without the value (%v)", len(content), err)
	}
}

// A draft that is removed may be written over, so a flush must have its link first.
func TestALentDraftOutlastsItsSegments(t *testing.T) {
	fs := vfs.NewMem()
	l, appendAt := openDrafting(t, fs)
	defer func() { must(t, l.Close()) }()
	for id := range cluster.ShardID(2) {
		appendAt(id, cluster.Position{Epoch: 1, Seq: 1})
	}
	kept, done := l.Drafts(0, 1)
	other, otherDone := l.Drafts(1, 1)
	otherDone()
	l.Shard(0).Absorbed(1)
	l.Shard(1).Absorbed(1)
	l.Fit(0)
	var seq cluster.Seq
	logUntilGone := func(path string) {
		t.Helper()
		for last := seq + 5000; seq < last; {
			if _, err := fs.Stat(path); err != nil {
				return
			}
			seq++
			l.Await(l.Shard(2).Append(cluster.Entry{Position: cluster.Position{Epoch: 1, Seq: seq}, Payload: make([]byte, 100<<10)}))
			l.Shard(2).Absorbed(seq)
		}
		t.Fatalf("%s is never removed", path)
	}
	logUntilGone(other[0].Path)
	// The keeper has ended that chore once it has done a later one.
	appendAt(1, cluster.Position{Epoch: 1, Seq: 2})
	later, laterDone := l.Drafts(1, 2)
	laterDone()
	l.Shard(1).Absorbed(2)
	logUntilGone(later[0].Path)
	if _, err := fs.Stat(kept[0].Path); err != nil {
		t.Fatalf("the lent draft is gone: %v", err)
	}
	done()
	logUntilGone(kept[0].Path)
}

func TestAStartSyncsTheValuesThatAKilledProcessLeft(t *testing.T) {
	for name, harm := range map[string]func(*testing.T, vfs.FS){"intact": func(*testing.T, vfs.FS) {}, "damaged": misnameSpare} {
		t.Run(name, func(t *testing.T) {
			mem := vfs.NewCrashableMem()
			var killing atomic.Bool
			logged := make(chan struct{})
			l := mustOpen(t, Options{Dir: testDir, SizeCap: 64 << 20, FlushAfter: 32 << 20, Fatal: func(error) {}, FS: hooked(mem, func(op errorfs.Op) error {
				if killing.Load() && syncsADraft(op) {
					<-logged
					return errorfs.ErrInjected
				}
				return nil
			})})
			l.mu.Lock()
			l.drafts.wanted = true
			err := l.prepareDraftsLocked()
			l.mu.Unlock()
			must(t, err)
			l.Await(l.Shard(0).SaveHistory(cluster.History{Promised: 1, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}}))
			killing.Store(true)
			value, woken := appendValue(l, 1), wake.New()
			// The kill comes when the entry's record is synced, which another shard's later one shows.
			l.Shard(1).Notify(woken.Raise)
			for later := l.Shard(1).Erase(); l.Shard(1).Synced() < later; {
				<-woken
			}
			close(logged)
			if err := l.Close(); !errors.Is(err, errorfs.ErrInjected) {
				t.Fatalf("the log ended with %v", err)
			}
			harm(t, mem)
			for _, after := range []string{"the kill", "a loss of power"} {
				l, _ = openDrafting(t, mem)
				entries, err := l.Read(0, from(1), 1<<20)
				if must(t, errors.Join(err, l.Close())); len(entries) != 1 || !bytes.Equal(entries[0].Payload, value) {
					t.Fatalf("after %s the log has %d entries, without the value", after, len(entries))
				}
				mem = mem.CrashClone(vfs.CrashCloneCfg{})
			}
		})
	}
}
