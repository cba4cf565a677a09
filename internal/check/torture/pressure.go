package torture

// The scenarios in which everything stays up, but something is slow or full.

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/check/torture/timeline"
	"example.com/catena/internal/cli/bench"
	"example.com/catena/internal/cli/launch"
)

// halfEach gives each node half of the chains.
var halfEach = launch.Settings{Nodes: 6, Shards: 80}

func diskStall(o *Options) []trial {
	return []trial{
		{name: "cached", Settings: halfEach, players: sized(o, 100, 10), script: stallOneNode},
		{name: "cold", Settings: halfEach, players: sized(o, 4000, 500), memory: sized(o, 256*bytesize.MiB, 128*bytesize.MiB), script: stallOneNode},
		{name: "no-spare", Settings: launch.Settings{Nodes: 3, Shards: 40}, players: sized(o, 100, 10), memory: 256 * bytesize.MiB, script: rideOutStalls},
		{name: "erasing", Settings: launch.Settings{Nodes: 4, Shards: 1}, players: 10, rate: 1000, script: rejoinWhileErasing},
	}
}

func diskStallOnKestrel(o *Options) []trial {
	return []trial{{
		name: "kestrel", kestrel: true, Settings: halfEach, memory: sized(o, 2*bytesize.GiB, 128*bytesize.MiB),
		realms: sized(o, 1500, 80), players: sized(o, 100, 20), rate: sized(o, 20_000.0, shortRate), script: stallOneNode,
	}}
}

// stallOneNode stalls a node's databases, and then its whole disk, while others can take its place.
func stallOneNode(r *rig) {
	o := r.options
	victim := r.cluster.Nodes()[0]
	stall := func(label string, d time.Duration, change func(*fault.Switches)) timeline.Window {
		label = fmt.Sprintf("%s stalls for %v", label, d)
		chains := r.load.singleOut(r.status(), victim)
		w := r.during(fmt.Sprintf("%s, under %d chains", label, chains), func() {
			r.set(change, victim)
			r.sleep(d)
		})
		r.undisturbed(label+", other chains", w)
		r.note("its release", r.comeBack(victim))
		r.rest()
		return w
	}
	w := stall("the database", sized(o, 2*time.Second, time.Second), func(s *fault.Switches) { s.StallDatabase = true })
	r.p99("the database stalls", w, 10*time.Millisecond)
	for _, d := range sized(o, []time.Duration{2 * time.Second, time.Minute}, []time.Duration{2 * time.Second}) {
		w := stall("the disk", d, func(s *fault.Switches) { s.StallDisk = true })
		r.longestWait(fmt.Sprintf("the disk stalls for %v", d), w, 500*time.Millisecond)
	}
}

// rideOutStalls stalls a node that cannot be replaced, so that only flow control bounds the memory.
func rideOutStalls(r *rig) {
	victim := r.cluster.Nodes()[0]
	for _, whole := range []bool{false, true} {
		label := map[bool]string{false: "the database stalls", true: "the disk stalls"}[whole]
		r.note(label, r.during(label, func() {
			r.set(func(s *fault.Switches) { s.StallDatabase, s.StallDisk = true, whole }, victim)
			r.sleep(sized(r.options, 40*time.Second, time.Second))
			r.comeBack(victim)
		}))
		r.rest()
	}
	r.chainsKeptTheirLength()
}

// pastTheLog is more than the log of a node with 256 MiB keeps, so a new replica needs a snapshot.
const pastTheLog = 320 * bytesize.MiB

// oneLargeShard returns a trial that lacks its data and its script, and the size that its shard should have.
func oneLargeShard(o *Options) (trial, bytesize.Size) {
	return trial{Settings: launch.Settings{Nodes: 4, Shards: 1}, rate: sized(o, 5000.0, 1000)}, sized(o, 5_000_000_000, pastTheLog)
}

func join(o *Options) []trial {
	t, size := oneLargeShard(o)
	t.realms = 10
	t.script = func(r *rig) {
		r.ballast(size)
		r.copyShard(size)
	}
	return []trial{t}
}

func joinOnKestrel(o *Options) []trial {
	const players, playerSize = 100, 73_500
	t, size := oneLargeShard(o)
	t.name, t.kestrel, t.realms, t.players = "kestrel", true, int(size/(players*playerSize))+1, players
	t.script = func(r *rig) { r.copyShard(size) }
	return []trial{t}
}

// copyShard moves a replica of the only shard twice. The second copy loses its source.
func (r *rig) copyShard(size bytesize.Size) {
	r.rest()
	chain := r.wholeChain()
	joiner := without(r.cluster.Nodes(), chain...)[0]
	w := r.during("a new replica copies the shard", func() {
		r.operate((*admin.Client).Drain, chain[2])
		r.awaitReplaced(chain[2])
		r.awaitWhole()
	})
	r.within(fmt.Sprintf("%.1f GB copied, and the replica full", float64(size)/1e9), w, time.Minute)
	r.p99("during the copy", w, 10*time.Millisecond)
	if len(r.logged(snapshotInstalled, joiner)) == 0 {
		r.must(errors.New("the joiner installed no snapshot, so the scenario did not test one"))
	}
	r.until("the old replica is erased", func() bool { return databaseSize(chain[2]) < size/10 })
	r.operate((*admin.Client).Undrain, chain[2])
	r.rest()
	r.note("a copy that loses its source", r.during("a second copy, over a slow link", func() { r.loseSource(size) }))
}

var snapshotSource = regexp.MustCompile(`source=(node\d+)`)

// loseSource moves a replica of the only shard, and kills its source halfway.
func (r *rig) loseSource(size bytesize.Size) {
	chain := r.wholeChain()
	joiner := without(r.cluster.Nodes(), chain...)[0]
	before := len(r.logged(snapshotBegun, joiner))
	r.set(func(s *fault.Switches) { s.NetDelay = 25 * time.Millisecond }, chain...)
	r.operate((*admin.Client).Drain, chain[0])
	r.until("half is copied", func() bool { return databaseSize(joiner) > size/2 })
	begun := r.logged(snapshotBegun, joiner)[before:]
	if len(begun) == 0 || !snapshotSource.MatchString(begun[len(begun)-1]) {
		r.must(fmt.Errorf("%s names no source of a snapshot: %q", joiner.Name, begun))
	}
	source := r.cluster.Process(snapshotSource.FindStringSubmatch(begun[len(begun)-1])[1])
	r.longestWait("the source is killed", r.outage("kill the source", time.Second, r.kill, source), 500*time.Millisecond)
	r.awaitStatus(joiner.Name+" is full", func(s *admin.Status) bool {
		return slices.Contains(s.Shards[0].Members, admin.Member{Node: nodeName(joiner), State: cluster.Full})
	})
	r.operate((*admin.Client).Undrain, chain[0])
}

func databaseSize(p *process) (sum bytesize.Size) {
	eachFile(filepath.Join(p.Dir, shardsFolder), func(_ string, size int64) { sum += bytesize.Size(size) })
	return sum
}

func overload(o *Options) []trial {
	trades := trial{name: "trades", Settings: launch.Settings{Nodes: 3}, oneCore: true, script: func(r *rig) {
		peak, epochs, length := r.load.peak, r.epochs(), sized(o, 30*time.Second, 3*time.Second)
		w := r.during("ten times the peak", func() { r.load.Run(r.ctx, bench.Phase{Rate: max(1, 10*peak-r.rate), Duration: length}) })
		// The surge's last answers come later than its last trade.
		w.From += timeline.Tick
		w.To = w.From + length
		r.sleep(sized(o, 7*time.Second, 3*time.Second))
		r.note("under overload", w)
		r.target("useful throughput above 80% of the peak", func() (string, bool) {
			s := r.line.Sum(w)
			offered := float64(s.Count+s.Failed) / (w.To - w.From).Seconds()
			return fmt.Sprintf("%.0f%% of %.0f trades/s, with %.1f times that offered", 100*s.Rate/peak, peak, offered/peak), s.Rate > 0.8*peak
		})
		r.target("refusals are quick, p99 at most 100ms", func() (string, bool) {
			s := r.line.Sum(w, timeline.Failed)
			return fmt.Sprintf("p50 %s, p99 %s", millis(s.P50), millis(s.P99)), s.P99 <= 100*time.Millisecond
		})
		r.none("chain reconfigured", r.epochs()-epochs)
		r.undisturbed("from 2 s to 3 s after", timeline.Window{From: w.To + 2*time.Second, To: w.To + 3*time.Second})
	}}
	// Each node has 80 replicas, and a value is eight times what one replica may queue.
	large := trial{
		name: "large-values", Settings: sized(o, launch.Settings{Nodes: 6, Shards: 160}, launch.Settings{Nodes: 4, Shards: 107}),
		memory: 256 * bytesize.MiB, rate: sized(o, 5000.0, shortRate), players: 10, script: floodWithLargeValues,
	}
	return []trial{trades, large}
}

// floodWithLargeValues offers all chains large writes at once, also in a failover and a repair.
func floodWithLargeValues(r *rig) {
	flood := func(label string) { r.note(label, r.during(label, func() { r.saveGames(bytesize.MiB) })) }
	victim := r.cluster.Nodes()[0]
	flood("large writes")
	r.freeze(victim)
	flood("large writes while a node is stopped")
	r.restore(victim)
	flood("large writes while it returns")
}
