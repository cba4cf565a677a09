// Simulate runs the deterministic simulator: a range of seeds in parallel,
// one seed with a trace of every step, or a timed drill. It exits with 1 if
// any seed breaks a rule.
package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"

	"example.com/catena/internal/check/sim"
)

type flags struct {
	Seed     uint64 `default:"1" help:"The first seed."`
	Count    uint64 `default:"1000" help:"How many seeds to run."`
	Trace    bool   `xor:"mode" help:"Run only the first seed, and print each of its steps."`
	Nodes    uint16 `help:"How many nodes to simulate. By default each seed draws up to 7."`
	Shards   uint16 `help:"How many shards to simulate. By default each seed draws up to 3."`
	Workers  uint16 `help:"How many seeds to run at once. The default is one for each core."`
	Failures uint64 `default:"10" help:"Stop after this many seeds have failed."`

	Drill           bool          `xor:"mode" help:"Run only the first seed, through a fixed script of mass failures, and print how long each takes in virtual time. The default size is 3,000 nodes, with two shards for each."`
	LeaderPackets   uint32        `help:"In a drill, how many packets the membership leader's machine handles in a second. The default is no limit."`
	LeaderDiesAfter time.Duration `default:"500ms" help:"In a drill, how long the membership leader outlives the rack that vanishes with it."`
}

func main() {
	var f flags
	parser := kong.Parse(&f, kong.Description("Run Catena's chain protocol and membership planner under simulated faults."))
	// The nodes would log each command of the operator for the audit.
	slog.SetDefault(slog.New(slog.DiscardHandler))
	if f.Drill {
		parser.FatalIfErrorf(f.drill())
		return
	}
	if f.Trace {
		parser.FatalIfErrorf(f.trace())
		return
	}
	parser.FatalIfErrorf(f.runRange())
}

func (f *flags) options(seed uint64) sim.Options {
	return sim.Options{Seed: seed, Nodes: int(f.Nodes), Shards: int(f.Shards)}
}

func (f *flags) trace() error {
	out, options := bufio.NewWriter(os.Stdout), f.options(f.Seed)
	options.Trace = out
	return errors.Join(sim.Run(options).Err, out.Flush())
}

// totals sums up the seeds that have finished.
type totals struct {
	sync.Mutex
	seeds, failed uint64
	counts        sim.Counts
	elapsed       time.Duration
	lastProgress  time.Time
}

func (f *flags) runRange() error {
	// A small run keeps next to nothing, so by default the collector would run all the time.
	if f.Nodes == 0 {
		debug.SetGCPercent(2000)
	}
	start := time.Now()
	sum := totals{lastProgress: start}
	var taken atomic.Uint64
	var workers sync.WaitGroup
	for range cmp.Or(int(f.Workers), runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for n := taken.Add(1); n <= f.Count; n = taken.Add(1) {
				if seed := f.Seed + n - 1; sum.add(seed, sim.Run(f.options(seed))) >= max(f.Failures, 1) {
					return
				}
			}
		})
	}
	workers.Wait()
	for counter, n := range sum.counts {
		fmt.Printf("%14d %v\n", n, sim.Counter(counter))
	}
	fmt.Printf("%d seeds in %v, for %v of simulated time\n", sum.seeds, time.Since(start).Round(time.Millisecond), sum.elapsed.Round(time.Second))
	if sum.failed > 0 {
		return fmt.Errorf("%d of %d seeds failed; replay one with --seed N --trace", sum.failed, sum.seeds)
	}
	return nil
}

// add counts a result, and returns how many seeds have failed.
func (t *totals) add(seed uint64, result sim.Result) uint64 {
	t.Lock()
	defer t.Unlock()
	t.seeds++
	t.counts.Add(result.Counts)
	t.elapsed += result.Elapsed
	if result.Err != nil {
		t.failed++
		fmt.Printf("seed %d: %v\n", seed, result.Err)
	}
	if time.Since(t.lastProgress) > 30*time.Second {
		t.lastProgress = time.Now()
		fmt.Fprintf(os.Stderr, "%d seeds so far, %d failed\n", t.seeds, t.failed)
	}
	return t.failed
}
