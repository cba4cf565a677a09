package plan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testsize"
)

// traffic gives each shard of a world its bytes and its writes a second, with two gets for each write.
type traffic struct {
	*world
	bytes, writes []int64
	diskOf        func(*machine) int64
}

const quickGrace = 12 * time.Second

func newTraffic(t *testing.T, nodes, racks, shards int) *traffic {
	w := newWorld(t, nodes, racks, shards, Options{StandInGrace: quickGrace, WeighOver: quickGrace / 2})
	return &traffic{w, make([]int64, shards), make([]int64, shards), func(*machine) int64 { return 2e12 }}
}

// addRealms spreads bytes and writes over realms by Zipf's law.
func (tr *traffic) addRealms(prefix string, realms int, skew, bytes, writes float64) {
	sum := 0.0
	for i := range realms {
		sum += math.Pow(float64(i+1), -skew)
	}
	for i := range realms {
		id, part := cluster.ShardOf(fmt.Sprint(prefix, i), len(tr.bytes)), math.Pow(float64(i+1), -skew)/sum
		tr.bytes[id] += int64(part * bytes)
		tr.writes[id] += int64(part * writes)
	}
}

func (tr *traffic) report() {
	for _, m := range tr.machines {
		size := tr.diskOf(m)
		disk, calls := cluster.Disk{Size: size, Room: size, Shards: map[cluster.ShardID]int64{}}, map[cluster.ShardID]cluster.Calls{}
		for id, r := range m.copies {
			if r.prefix > 0 {
				disk.Shards[id], disk.Room = tr.bytes[id], disk.Room-tr.bytes[id]
			}
			switch c := tr.config(id); c.Index(m.Peer) {
			case 0:
				calls[id] = cluster.Calls{Writes: tr.writes[id]}
			case len(c.FullMembers()) - 1:
				calls[id] = cluster.Calls{Reads: 2 * tr.writes[id]}
			}
		}
		disk.Claimable = disk.Room
		if disk.Balance(disk.Room, cluster.DiskOK); m.informed() {
			tr.planner.ReportDisk(tr.now, m.Peer, disk)
			tr.planner.ReportCalls(tr.now, m.Peer, calls)
		}
	}
}

// register does as real nodes, whose first message has their reports too.
func (tr *traffic) register(machines []*machine) {
	for _, m := range machines {
		m.registered = tr.planner.Register(tr.now, m.Registration) == nil
		tr.beat(m)
	}
	tr.report()
}

// changesIn runs for a time, and returns how many changes to chains there were.
func (tr *traffic) changesIn(d time.Duration) (changes int) {
	tr.changes = nil
	for end := tr.now + d; tr.now < end; tr.run(200 * ms) {
		tr.report()
	}
	for _, c := range tr.changes {
		changes += len(c.Shards)
	}
	return changes
}

func (tr *traffic) settle() {
	tr.t.Helper()
	for start := tr.now; tr.changesIn(quickGrace/2+time.Second) > 0; {
		tr.want(tr.now-start < 20*quickGrace, "the changes do not end")
	}
	tr.want(tr.spreads().sharedRacks == 0, "members share a rack")
}

// overBest returns the fullest and the busiest machine, over a bound that no placement can beat.
func (tr *traffic) overBest() (fullest, busiest float64) {
	over := func(of []int64, places [3]int64) float64 {
		byMachine, total := map[*machine]int64{}, int64(0)
		most := total
		for id := range of {
			for i, m := range tr.chain(cluster.ShardID(id)) {
				byMachine[m] += places[i] * of[id]
				total, most = total+places[i]*of[id], max(most, byMachine[m])
			}
		}
		return float64(most) / float64(max(total/int64(len(tr.machines)), places[0]*slices.Max(of), 1))
	}
	return over(tr.bytes, [3]int64{1, 1, 1}), over(tr.writes, [3]int64{headWork, 1, 3})
}

func TestUnevenRealmsLeaveEvenMachines(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for _, skew := range []float64{0, 0.5, 0.8} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			t.Parallel()
			tr := newTraffic(t, 120, 4, 600)
			tr.addRealms("realm", 1000, skew, 3e12, 400_000)
			wasFull, wasBusy := tr.overBest()
			tr.settle()
			fullest, busiest := tr.overBest()
			t.Logf("bytes %.2f to %.2f, work %.2f to %.2f, %d copies, %d neighbours", wasFull, fullest, wasBusy, busiest, tr.snapshots, tr.spreads().mostPeers)
			tr.want(min(wasFull, wasBusy) > 1.2 && max(fullest, busiest) <= 1.2, "the machines are not even")

			// Neither a new leader nor a quiet night undoes anything.
			tr.elect()
			tr.register(tr.machines[:60])
			tr.commit(tr.planner.Plan(tr.now), nil)
			tr.register(tr.machines[60:])
			changes := tr.changesIn(quickGrace)
			clear(tr.writes)
			changes += tr.changesIn(quickGrace)
			tr.want(changes == 0, "%d chains changed again", changes)
		})
	}
}

func TestASpikeMovesNothingUnlessItLasts(t *testing.T) {
	tr := newTraffic(t, 12, 4, 60)
	tr.addRealms("player", 6000, 0, 300e9, 40_000)
	tr.settle()
	calm := tr.writes[7]
	for range 3 {
		tr.writes[7] = 10 * calm
		changes := tr.changesIn(quickGrace / 4)
		tr.writes[7] = calm
		changes += tr.changesIn(quickGrace / 2)
		tr.want(changes == 0, "a spike changed %d chains", changes)
	}
	tr.writes[7] = 5 * calm
	_, before := tr.overBest()
	tr.settle()
	_, after := tr.overBest()
	tr.want(before > 1.2 && after <= 1.2, "the busiest machine went from %.2f to %.2f", before, after)
}

func TestUnequalDisksFillAlike(t *testing.T) {
	tr := newTraffic(t, 12, 3, 120)
	small := tr.machines[:6]
	tr.diskOf = func(m *machine) int64 {
		if slices.Contains(small, m) {
			return 200e9
		}
		return 600e9
	}
	tr.addRealms("player", 60_000, 0, 600e9, 0)
	tr.settle()
	for _, m := range tr.machines {
		d := tr.planner.nodes[m.Node].disk
		full := 1 - float64(d.Room)/float64(d.Size)
		tr.want(full <= 1.2*1800/4800, "%s is %.0f%% full", m.Node, 100*full)
	}
}

// noisy runs for a time with each shard's rate and size drawn anew for each reading: so many times its own, give or take a share.
func (tr *traffic) noisy(random *rand.Rand, readings int, writes, bytes, noise float64) (changes int) {
	ownWrites, ownBytes := slices.Clone(tr.writes), slices.Clone(tr.bytes)
	for range readings {
		for id := range ownWrites {
			tr.writes[id] = int64(float64(ownWrites[id]) * writes * (1 + noise*(2*random.Float64()-1)))
			tr.bytes[id] = int64(float64(ownBytes[id]) * bytes * (1 + noise*(2*random.Float64()-1)))
		}
		changes += tr.changesIn(quickGrace / 2 / weightReadings)
	}
	tr.writes, tr.bytes = ownWrites, ownBytes
	return changes
}

func TestEvenMachinesKeepTheirShardsThrough(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(*traffic, *rand.Rand) int{
		"a load that stops and starts raggedly": func(tr *traffic, random *rand.Rand) (changes int) {
			tr.settle()
			for _, load := range []float64{0, 1, 0, 3} {
				changes += tr.noisy(random, 1, 0.5, 1, 0.9) + tr.noisy(random, 14, load, 1, 0)
			}
			return changes
		},
		"a bulk load that fills them unevenly": func(tr *traffic, random *rand.Rand) (changes int) {
			for done := 0.05; done < 1; done += 0.05 {
				changes += tr.noisy(random, 1, 0, done, 1-done)
			}
			return changes + tr.noisy(random, 14, 0, 1, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tr := newTraffic(t, 24, 4, 120)
			tr.addRealms("player", 60_000, 0, 600e9, 200_000)
			changes := trouble(tr, rand.New(rand.NewPCG(1, 1)))
			tr.want(changes == 0, "%d chains changed", changes)
		})
	}
}

// A node that was nearly heavy may cross the line, and is then well clear of it.
func TestReadingsThatWaverMoveNextToNothing(t *testing.T) {
	t.Parallel()
	tr := newTraffic(t, 24, 4, 120)
	tr.addRealms("player", 60_000, 0, 600e9, 200_000)
	tr.addRealms("realm", 300, 0, 1e12, 400_000)
	tr.settle()
	changes := tr.noisy(rand.New(rand.NewPCG(1, 1)), 100, 1, 1, 0.1)
	tr.want(changes <= len(tr.machines)/3, "%d chains changed", changes)
}

func TestAShortGracePeriodMakesNoSpikeCount(t *testing.T) {
	tr := newTraffic(t, 12, 4, 60)
	tr.world = newWorld(t, 12, 4, 60, Options{StandInGrace: 3 * time.Second})
	tr.addRealms("realm", 100, 0.8, 300e9, 40_000)
	changes := tr.changesIn(time.Minute)
	tr.want(changes == 0, "%d chains changed", changes)
}

func TestNoShardMovesForItsWeightWhileARackIsAway(t *testing.T) {
	tr := newTraffic(t, 24, 4, 120)
	tr.addRealms("realm", 200, 0.5, 600e9, 0)
	tr.changesIn(quickGrace / 4)
	tr.isolate(tr.rack("rack1")...)
	tr.changesIn(quickGrace * 3 / 4)
	tr.want(tr.snapshots == 0, "%d copies", tr.snapshots)
}

func TestASpikeInALeadersFirstReadingsKeepsNoNodeFromItsShare(t *testing.T) {
	const shards = 8
	for spiked := range shards {
		tr := newTraffic(t, 3, 3, shards)
		tr.writes[spiked] = 3000
		tr.changesIn(time.Second)
		clear(tr.writes)
		added := tr.add("rack3")
		tr.settle()
		tr.want(len(added.copies) == 6, "after a spike in shard %d, the new node has %d of 24 replicas", spiked, len(added.copies))
	}
}
