package room

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// exhaust leaves a node as another program does that takes all free space, and whatever the node gives up.
func (r *rig) exhaust(p *testcluster.Process, size int64) {
	const piecesLeft = 6
	r.eventually("the disk is exhausted", func() bool {
		r.setDisk(p, size, size)
		for piece := piecesLeft; piece < 32; piece++ {
			r.must(os.RemoveAll(fmt.Sprint(p.Dir, "/reserve/", piece)))
		}
		r.fillDisk(p, size, 0)
		return len(r.status().NodesWithDisk(cluster.DiskExhausted)) > 0
	})
}

func TestCommitsOverSeveralPartitionsStayWholeAndReadableAsADiskRunsOut(t *testing.T) {
	const size, writers = 100 * mib, 8
	r := start(t, launch.Settings{Nodes: 3, Shards: 2}, size)
	realms := testcluster.PartitionsByShard("realm-", 2)
	home, guest, save := realms[0], realms[1], make([]byte, mib/4)
	_, _ = rand.NewChaCha8([32]byte{}).Read(save)
	key := func(writer, n int) string { return fmt.Sprint("save/", writer, "/", n) }
	var (
		applied [writers]int
		all     sync.WaitGroup
	)
	for w := range writers {
		all.Go(func() {
			for ; ; applied[w]++ {
				_, err := r.client.Commit(r.Context(), catena.NewTxn(home).Add(key(w, applied[w]), 1).In(guest).Put(key(w, applied[w]), save))
				if failure, failed := errors.AsType[*catena.Error](err); failed {
					if failure.Reason != catena.ReasonDiskFull {
						t.Error(err)
					}
					return
				}
			}
		})
	}
	all.Wait()
	expectWhole := func() {
		for w := range writers {
			for n := range applied[w] + 1 {
				got, err := r.client.Read(r.Context(), catena.NewQuery(home).Get(key(w, n)).In(guest).Get(key(w, n)))
				r.must(err)
				if inHome, inGuest := got.Values[0].Counter == 1, bytes.Equal(got.Values[1].Bytes, save); inHome != inGuest || n < applied[w] && !inHome {
					t.Fatalf("%s is in the home: %v, and in the guest: %v", key(w, n), inHome, inGuest)
				}
			}
		}
	}
	expectWhole()
	r.exhaust(r.Nodes()[0], size)
	expectWhole()
}
