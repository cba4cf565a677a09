package room

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/cli/launch"
)

func TestShardsLeaveDisksThatAnotherProgramKeepsFull(t *testing.T) {
	const size, partitions, forDeletes = 200 * mib, 48, 8
	r := start(t, launch.Settings{Nodes: 3, Shards: 12}, size)
	commit := func(txn *catena.Txn) {
		_, err := r.client.Commit(r.Context(), txn)
		r.must(err)
	}
	for p := range partitions {
		commit(catena.NewTxn(fmt.Sprint(p)).Put("gone", make([]byte, 1000)).Put("kept", make([]byte, 1000)))
	}
	// The logs then lack the first entries, so each move needs a snapshot.
	for range 40 {
		r.eventually("a save is taken", func() bool {
			_, err := r.client.Commit(r.Context(), catena.NewTxn("filler").Put("save", make([]byte, mib)))
			return err == nil
		})
	}
	r.flush()
	old := r.Nodes()
	fill := func() {
		for _, node := range old {
			// Flushes may use only this half of the reserve.
			for piece := 16; piece < 32; piece++ {
				r.must(os.RemoveAll(fmt.Sprint(node.Dir, "/reserve/", piece)))
			}
			r.fillDisk(node, size, 0)
		}
	}
	r.eventually("the disks are full", func() bool {
		fill()
		return !slices.ContainsFunc(r.status().Nodes, func(n admin.Node) bool { return n.Disk.State < cluster.DiskFull })
	})
	for p := range partitions {
		commit(catena.NewTxn(fmt.Sprint(p)).DeletePrefix("gone"))
		fill()
	}
	for range old {
		_, err := r.AddNode()
		r.must(err)
	}
	r.eventually("every shard has left", func() bool {
		fill()
		return !slices.ContainsFunc(r.status().Shards, func(s admin.Shard) bool {
			return !s.Whole || slices.ContainsFunc(s.Members, func(m admin.Member) bool { return m.Node <= "node3" })
		})
	})
	for _, node := range old {
		if pieces, err := os.ReadDir(node.Dir + "/reserve"); len(pieces) < forDeletes {
			t.Errorf("the moves have left %s %d pieces of its reserve: %v", node.Name, len(pieces), err)
		}
	}
	for p := range partitions {
		var found []string
		for item, err := range r.client.Scan(r.Context(), fmt.Sprint(p), catena.Range{}) {
			r.must(err)
			found = append(found, item.Key)
		}
		if !slices.Equal(found, []string{"kept"}) {
			t.Fatalf("partition %d has %q", p, found)
		}
		commit(catena.NewTxn(fmt.Sprint(p)).Put("new", nil))
	}
}
