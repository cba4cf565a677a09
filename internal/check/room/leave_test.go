package room

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
	"slices"
	"example.com/catena/internal/admin"

	"example.com/catena"
	"example.com/catena/internal/cli/launch"
)

func TestShardsLeaveDisksThatAnotherProgramKeepsFull(t *testing.T) {
	const size, partitions, keys = 200 * mib, 64, 2
	r := start(t, launch.Settings{Nodes: 3, Shards: 16}, size)
	each := func(change func(*catena.Txn)) {
		for p := range partitions {
			txn := catena.NewTxn(fmt.Sprint(p))
			change(txn)
			_, err := r.client.Commit(r.Context(), txn)
			r.must(err)
		}
	}
	each(func(txn *catena.Txn) { txn.Put("gone", make([]byte, 1000)).Put("kept", make([]byte, 1000)) })
	// The logs then lack the first entries, so a move needs a snapshot.
	for range 50 {
		_, err := r.client.Commit(r.Context(), catena.NewTxn("filler").Put("save", make([]byte, mib)))
		r.must(err)
	}
	r.flush()
	old := r.Nodes()
	for _, node := range old {
		// The other program takes whatever the node frees.
		r.setDisk(node, size, size)
	}
	each(func(txn *catena.Txn) { txn.DeletePrefix("gone") })
	for range old {
		_, err := r.AddNode()
		r.must(err)
	}
	began := time.Now()
	r.eventually("every shard has left", func() bool {
		if time.Since(began) > 3*time.Second {
			began = time.Now()
			for _, node := range old {
				l, _ := os.ReadDir(node.Dir + "/reserve")
				t.Log("PIECES", len(l), strings.Count(r.Nodes()[3].LogTail(10000), "snapshot installed"))
			}
		}
		return !slices.ContainsFunc(r.status().Shards, func(s admin.Shard) bool {
			return !s.Whole || slices.ContainsFunc(s.Members, func(m admin.Member) bool { return m.Node <= "node3" })
		})
	})
	t.Log("PIECES end", strings.Count(r.Nodes()[3].LogTail(10000), "snapshot installed"))
	for p := range partitions {
		var found []string
		for item, err := range r.client.Scan(r.Context(), fmt.Sprint(p), catena.Range{}) {
			r.must(err)
			found = append(found, item.Key)
		}
		if len(found) != 1 || found[0] != "kept" {
			t.Fatalf("partition %d has %q", p, found)
		}
	}
}
