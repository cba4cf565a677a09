package room

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/files/diskuse"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/cli/launch"
)

func TestADamagedCopyMakesWayOnAnExhaustedDisk(t *testing.T) { damageOnAnExhaustedDisk(t, false) }

func TestADamagedCopyMakesWayWithoutEverJoining(t *testing.T) { damageOnAnExhaustedDisk(t, true) }

// The shard has shrunk since, so the space of the old tables is enough for the reserve and a new copy.
func damageOnAnExhaustedDisk(t *testing.T, cutOffAtFirst bool) {
	const size, piecesLeft = 400 * mib, 6
	r := start(t, launch.Settings{Nodes: 3, Shards: 1}, size)
	r.putSaves("p", 80)
	r.flush()
	victim := r.Nodes()[0]
	r.fillDisk(victim, size, 0)
	r.eventually("the log has given its space back", func() bool { return diskuse.Allocated(victim.Dir+"/log") < 20*mib })
	r.must(victim.Stop(patience))
	_, err := r.client.Commit(r.Context(), catena.NewTxn("p").ClearPartition())
	r.must(err)
	r.flush()
	marks, err := filepath.Glob(victim.Dir + "/shards/0/db-*/format-*")
	r.must(err)
	r.must(os.Remove(marks[0]))
	spendReserve := func() {
		for piece := piecesLeft; piece < 32; piece++ {
			// The node may have used some itself.
			r.must(os.RemoveAll(fmt.Sprint(victim.Dir, "/reserve/", piece)))
		}
	}
	spendReserve()
	r.must(errors.Join(os.RemoveAll(victim.Dir+"/backing"), os.RemoveAll(victim.Dir+"/spare")))
	taken := size - diskuse.Allocated(victim.Dir)
	// With slow syncs, the service hears of the disk before the node can ask for a copy.
	switches := fault.Switches{Self: victim.Address, DiskSize: size, DiskTaken: taken, SyncDelay: 100 * time.Millisecond}
	if cutOffAtFirst {
		switches.CutIn = fault.Peers{r.Nodes()[1].Address, r.Nodes()[2].Address}
	}
	r.must(switches.Write(victim.Dir + ".faults"))
	r.must(victim.Start())
	r.eventually("the node has started", func() bool { return strings.Contains(victim.LogTail(100), "the replica will be rebuilt") })
	if cutOffAtFirst {
		r.eventually("the service keeps the node out", func() bool {
			spendReserve()
			switches.DiskTaken = size - diskuse.Allocated(victim.Dir)
			r.must(errors.Join(switches.Write(victim.Dir+".faults"), syscall.Kill(victim.PID(), fault.Signal)))
			s := r.status()
			return s.Nodes[0].Disk.State == cluster.DiskExhausted && len(s.Shards[0].Members) == 2
		})
	}
	broken := errors.New("the damaged copy keeps its space")
	// A joiner waits 5 s for space before it makes way.
	for end := time.Now().Add(15 * time.Second); broken != nil && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if diskuse.Allocated(victim.Dir+"/shards") < 10*mib {
			broken = nil
		} else if cutOffAtFirst {
			// This ends the cut too.
			spendReserve()
			r.fillDisk(victim, size, 0)
		}
	}
	r.must(broken)
	r.setDisk(victim, size, taken)
	r.eventually("the shard is whole", func() bool { return r.status().Shards[0].Whole })
}
