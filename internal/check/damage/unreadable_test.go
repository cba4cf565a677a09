package damage

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

const items = 1000

func itemKey(n int) string   { return fmt.Sprintf("item-%04d", n) }
func itemValue(n int) []byte { return bytes.Repeat([]byte(itemKey(n)), 20) }

func (r *rig) writeItems() {
	for first := 0; first < items; first += 50 {
		txn := catena.NewTxn(r.realm)
		for n := first; n < first+50; n++ {
			txn.Put(itemKey(n), itemValue(n))
		}
		r.commit(txn)
	}
}

func (r *rig) getItems() {
	for n := range items {
		got, err := r.client.Get(r.Context(), r.realm, itemKey(n))
		if r.must(err); !bytes.Equal(got.Bytes, itemValue(n)) {
			r.Fatalf("%s is %q", itemKey(n), got.Bytes)
		}
	}
}

func (r *rig) scanItems() {
	got, err := r.client.ScanAll(r.Context(), r.realm, catena.Prefix("item-"))
	if r.must(err); len(got) != items {
		r.Fatalf("a scan finds %d of %d keys", len(got), items)
	}
}

// spoil makes the block unreadable in which the node first stored the middle item, among the files that match.
func (r *rig) spoil(node *testcluster.Process, pattern string) {
	r.Helper()
	for _, path := range r.glob(node.Dir, pattern) {
		content, _ := os.ReadFile(path)
		if offset := bytes.Index(content, itemValue(items/2)); offset >= 0 {
			r.setBadBlock(node, r.blockAt(path, int64(offset)))
			return
		}
	}
	r.Fatalf("no file like %s has the item", pattern)
}

func (r *rig) logged(node *testcluster.Process, text string) (lines []string) {
	log, err := os.ReadFile(node.Log)
	r.must(err)
	return slices.DeleteFunc(slices.Collect(strings.Lines(string(log))), func(line string) bool { return !strings.Contains(line, text) })
}

// expectOneLoss repeats step until the node has met the bad block. The node must then stay up, and lose only shard 0.
func (r *rig) expectOneLoss(node *testcluster.Process, step func()) {
	r.Helper()
	for deadline := time.Now().Add(patience); len(r.logged(node, "input/output error")) == 0; time.Sleep(10 * time.Millisecond) {
		if step(); time.Now().After(deadline) {
			r.Fatal("the bad block was never read")
		}
	}
	r.must(r.Crashed())
	r.settle()
	r.scanItems()
	r.must(r.Crashed())
	for _, line := range r.logged(node, "level=ERROR") {
		if !strings.Contains(line, "shard=0") {
			r.Errorf("%s logged %s", node.Name, line)
		}
	}
}

func TestAnUnreadableBlockOfADatabaseCostsOneReplica(t *testing.T) {
	t.Parallel()
	const head, tail = 0, 2
	for reader, c := range map[string]struct {
		place int
		read  func(r *rig, victim *testcluster.Process)
	}{
		"a look-up":  {tail, func(r *rig, _ *testcluster.Process) { r.getItems() }},
		"a scan":     {tail, func(r *rig, _ *testcluster.Process) { r.scanItems() }},
		"a checksum": {tail, func(r *rig, _ *testcluster.Process) { _ = r.compare(0) }},
		"a backup": {head, func(r *rig, _ *testcluster.Process) {
			backup := exec.Command(r.Nodes()[0].Args[0], "backup", "--cluster", r.Address(), filepath.Join(r.TempDir(), "backup"))
			if out, err := backup.CombinedOutput(); err != nil {
				r.Fatalf("the backup failed: %s", out)
			}
		}},
		"a compaction": {tail, func(r *rig, victim *testcluster.Process) {
			// A clean stop flushes, and each flush overlaps the table with the bad block.
			r.commit(catena.NewTxn(r.realm).Put("a", nil).Put("z", nil))
			r.must(errors.Join(victim.Stop(patience), victim.Start()))
			r.awaitWhole()
		}},
		"a snapshot": {tail, func(r *rig, victim *testcluster.Process) {
			// A joiner asks the tail first, which the victim is while one of the two others is away.
			for _, node := range r.Nodes() {
				if node != victim && len(r.logged(victim, "input/output error")) == 0 {
					node.Kill()
					r.must(errors.Join(os.RemoveAll(filepath.Join(node.Dir, "shards", "0")), node.Start()))
					r.awaitWhole()
				}
			}
		}},
	} {
		t.Run(reader, func(t *testing.T) {
			testcluster.Parallel(t)
			r := newRig(t, testcluster.Options{Settings: launch.Settings{Nodes: 3}})
			r.writeItems()
			r.settle()
			// A restart empties the caches.
			r.KillAll()
			r.must(r.StartAll())
			r.awaitWhole()
			r.connect()
			victim := r.chain(0)[c.place]
			r.spoil(victim, "shards/0/db-*/*")
			r.expectOneLoss(victim, func() { c.read(r, victim) })
			if len(r.logged(victim, "snapshot installed")) != 1 {
				t.Errorf("%s did not rebuild exactly one replica", victim.Name)
			}
		})
	}
}

func TestAnUnreadableBlockOfTheLogCostsAtMostOneReplica(t *testing.T) {
	t.Parallel()
	restart := func(r *rig, node *testcluster.Process) {
		node.Kill()
		r.must(node.Start())
		r.awaitWhole()
	}
	t.Run("a replay", func(t *testing.T) {
		testcluster.Parallel(t)
		r := newRig(t, testcluster.Options{Settings: launch.Settings{Nodes: 3}})
		victim := r.chain(0)[2]
		r.writeItems()
		// The items are then in an older segment, and still not in the database.
		restart(r, victim)
		r.spoil(victim, "log/*.log")
		restart(r, victim)
		r.expectOneLoss(victim, func() {})
	})
	t.Run("a joiner's copy", func(t *testing.T) {
		testcluster.Parallel(t)
		r := newRig(t, testcluster.Options{Settings: launch.Settings{Nodes: 3}})
		away := r.chain(0)[0]
		away.Kill()
		r.writeItems()
		source := r.chain(0)[1]
		r.spoil(source, "log/*.log")
		r.must(away.Start())
		r.expectOneLoss(source, func() {})
		if lines := r.logged(source, "snapshot installed"); len(lines) > 0 {
			t.Errorf("a replica that had applied the entries was rebuilt: %s", lines)
		}
	})
	// The sweep has the case of a spill that cannot be read.
	t.Run("a stand-in's spilling", func(t *testing.T) {
		testcluster.Large(t)
		r := newRig(t, testcluster.Options{Settings: launch.Settings{Nodes: 4}})
		chain := r.chain(0)
		standIn := r.outside(chain)
		chain[0].Kill()
		r.writeItems()
		r.spoil(standIn, "log/*.log")
		r.trimLogs(standIn)
		r.must(chain[0].Start())
		r.expectOneLoss(standIn, func() {})
	})
}
