package torture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/torture/players"
	"example.com/catena/internal/check/torture/timeline"
	"example.com/catena/internal/cli/launch"
)

// patience bounds every wait for the cluster. It tells a stuck cluster from a
// slow one, and is no target.
const patience = 3 * time.Minute

type process = testcluster.Process

// rig runs one trial. Scripts use it from one goroutine.
type rig struct {
	trial
	ctx     context.Context
	options *Options
	dir     string
	out     io.Writer
	random  *rand.Rand
	// line has the trades, and otherCalls the rest of the load.
	line, otherCalls *timeline.Timeline

	cluster *testcluster.Cluster
	client  *catena.Client
	load    *load
	// calm is a time of load without faults.
	calm timeline.Window
	// figures are worked out at the end, when every trade has its answer.
	figures []func() string

	// switches mirrors the control files.
	switches map[string]*fault.Switches
	// damaged nodes have flipped bits that they may not have noticed.
	damaged map[*process]bool

	// mu guards what the script shares with the supervisor.
	mu         sync.Mutex
	supervised map[*process]*supervised
	violations []error
	// fewestCopies is the length of the shortest open chain that has been seen.
	fewestCopies int
}

func newRig(ctx context.Context, o *Options, t trial, dir string, out io.Writer) *rig {
	return &rig{
		trial: t, ctx: ctx, options: o, dir: dir, out: out, random: rand.New(rand.NewPCG(o.Seed, 0)),
		line: timeline.New(), otherCalls: timeline.New(),
		switches: map[string]*fault.Switches{}, damaged: map[*process]bool{},
		supervised: map[*process]*supervised{}, fewestCopies: t.Replicas,
	}
}

// abort is the panic by which a script gives up, so that it can read as a plain list of steps.
type abort struct{ error }

func (r *rig) must(err error) {
	if err != nil {
		panic(abort{err})
	}
}

// attempt runs steps that may abort, and records why they did.
func (r *rig) attempt(steps func()) (finished bool) {
	defer func() {
		switch reason := recover().(type) {
		case nil:
		case abort:
			r.violation(reason.error)
		default:
			panic(reason)
		}
	}()
	steps()
	return true
}

func (r *rig) violation(err error) {
	if err == nil {
		return
	}
	r.say("FAILED: %v", err)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.violations = append(r.violations, err)
}

func (r *rig) say(format string, args ...any) {
	_, _ = fmt.Fprintf(r.out, "%s %7.1fs  %s\n", time.Now().Format("15:04:05.000"), r.line.Now().Seconds(), fmt.Sprintf(format, args...))
}

func (r *rig) run() error {
	r.say("%s: %d nodes of %v in %d racks, %d shards of %d replicas, seed %d", r.name, r.Nodes, r.memory, r.Racks, r.Shards, r.Replicas, r.options.Seed)
	r.attempt(r.live)
	if len(r.violations) > 0 {
		return errors.Join(r.violations...)
	}
	r.say("%s: every check holds", r.name)
	return r.removeData()
}

func (r *rig) live() {
	r.startCluster()
	defer r.cluster.Close()
	watching, stopWatching := context.WithCancel(r.ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stopWatching()
	watchers.Go(func() { every(watching, 100*time.Millisecond, r.supervise) })
	for _, p := range r.cluster.Nodes() {
		watchers.Go(func() { every(watching, 100*time.Millisecond, func() { r.sampleMemory(p) }) })
	}
	watchers.Go(func() { every(watching, 500*time.Millisecond, func() { r.countCopies(watching) }) })

	var err error
	r.client, err = catena.NewClient(r.cluster.Address(), &catena.Options{Timeout: patience, Network: r.network()})
	r.must(err)
	defer r.client.Close()
	traders, err := catena.NewClient(r.cluster.Address(), &catena.Options{Network: r.network()})
	r.must(err)
	defer traders.Close()
	r.startLoad(traders)
	defer r.load.stop()
	var addresses []string
	for _, p := range r.cluster.Nodes() {
		addresses = append(addresses, p.Address)
	}
	crowd, err := players.Start(r.ctx, players.Options{Network: r.network(), Addresses: addresses, Shards: r.Shards, Seed: r.options.Seed, IDWindow: r.IDWindow})
	r.must(err)
	defer crowd.Close()

	r.sleep(sized(r.options, 2*time.Second, 0))
	r.calm.From = r.line.Now()
	r.sleep(sized(r.options, 5*time.Second, 300*time.Millisecond))
	r.calm.To = r.line.Now()
	r.sleep(2 * timeline.Tick)
	// Even after a script gives up, the history so far is worth checking.
	r.attempt(func() { r.script(r) })
	recovered := r.attempt(func() {
		r.restore(r.cluster.All()...)
		r.awaitWhole()
		r.load.stop()
	})
	r.report()
	if recovered {
		r.check(crowd)
	}
	r.checkMemory()
}

func (r *rig) startCluster() {
	o := testcluster.Options{
		Binary: r.options.Binary, Dir: r.dir, Settings: r.Settings, NodeMemory: r.memory,
		FirstPort: r.options.FirstPort, Prepare: r.prepare, TLS: r.tls || r.options.TLS,
	}
	if r.standInGrace > 0 {
		o.MemberFlags = []string{"--stand-in-grace", r.standInGrace.String()}
	}
	if r.older {
		if o.Binary = r.options.olderProgram(); r.options.From == "" {
			o.MemberFlags = append(o.MemberFlags, "--first-level", "2")
		}
	}
	if r.copyRate > 0 {
		o.NodeFlags = []string{"--copy-rate", r.copyRate.String()}
	}
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	var err error
	r.cluster, err = testcluster.Start(ctx, o)
	r.must(err)
	for _, p := range r.cluster.All() {
		r.supervised[p] = new(supervised)
	}
}

func (r *rig) prepare(c *launch.Command) {
	isNode := c.Rack != ""
	s := &fault.Switches{Self: c.Address, Volatile: r.volatile && isNode, DiskSize: int64(r.diskSize)}
	r.must(s.Write(controlFile(c)))
	c.Env = append(c.Env, fault.Variable+"="+controlFile(c))
	r.switches[c.Name] = s
	if r.Nodes > runtime.NumCPU() && isNode && !r.oneCore {
		// Otherwise each node would run as many threads as if the machine were its own.
		c.Env = append(c.Env, "GOMAXPROCS=2")
	}
	if r.Nodes > runtime.NumCPU() && !r.options.Short {
		// Among hundreds of threads the load would get too little time to send its
		// trades, and its own lateness would pass for the cluster's.
		c.Args = append([]string{"nice", "-n", "10"}, c.Args...)
	}
	if r.oneCore && isNode {
		self, err := procfs.Self()
		r.must(err)
		status, err := self.NewStatus()
		r.must(err)
		core := status.CpusAllowedList[len(r.switches)%len(status.CpusAllowedList)]
		c.Args = append([]string{"taskset", "--cpu-list", strconv.FormatUint(core, 10)}, c.Args...)
	}
}

func (r *rig) network() *transport.Network { return r.cluster.Certs().Network(transport.Admin) }

func controlFile(c *launch.Command) string { return c.Dir + ".faults" }

// removeData leaves only the logs and the picture.
func (r *rig) removeData() error {
	entries, err := os.ReadDir(r.dir)
	for _, e := range entries {
		if !slices.Contains([]string{".log", ".png"}, filepath.Ext(e.Name())) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(r.dir, e.Name())))
		}
	}
	return err
}

func every(ctx context.Context, period time.Duration, f func()) {
	for ticks := time.Tick(period); ; {
		select {
		case <-ticks:
			f()
		case <-ctx.Done():
			return
		}
	}
}

func (r *rig) sleep(d time.Duration) {
	if !sleep.For(r.ctx, d) {
		r.must(r.ctx.Err())
	}
}

// between draws a duration.
func (r *rig) between(least, most time.Duration) time.Duration {
	return least + time.Duration(r.random.Int64N(int64(most-least)))
}

func pick[T any](r *rig, from []T) T { return from[r.random.IntN(len(from))] }

// during marks the time that steps take as a fault, and returns it with the
// trades that were under way at its start.
func (r *rig) during(label string, steps func()) timeline.Window {
	r.say("%s", label)
	w := timeline.Window{From: r.line.Now()}
	steps()
	w.To = r.line.Now()
	r.line.Mark(w, label)
	w.From -= timeline.Tick
	return w
}

// patiently runs a call that waits for the cluster.
func (r *rig) patiently(call func(context.Context) error) {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	r.must(call(ctx))
}

// until polls for a condition.
func (r *rig) until(what string, holds func() bool) {
	for start := time.Now(); !holds(); r.sleep(10 * time.Millisecond) {
		if time.Since(start) > patience {
			r.must(fmt.Errorf("waited %v until %s", patience, what))
		}
	}
}

func (r *rig) awaitWhole() { r.patiently(r.cluster.WaitWhole) }

// awaitStatus returns the first current status for which holds is true.
func (r *rig) awaitStatus(what string, holds func(*admin.Status) bool) (status *admin.Status) {
	r.patiently(func(ctx context.Context) (err error) {
		status, err = r.cluster.Wait(ctx, func(s *admin.Status) error {
			if !s.Current || !holds(s) {
				return fmt.Errorf("it is not so that %s: %s", what, cmp.Or(s.Problem, "no problem is reported"))
			}
			return nil
		})
		return err
	})
	return status
}

func (r *rig) status() *admin.Status {
	return r.awaitStatus("the status is current", func(*admin.Status) bool { return true })
}

func (r *rig) chain(shard cluster.ShardID) (chain []*process) {
	r.patiently(func(ctx context.Context) (err error) {
		chain, err = r.cluster.Chain(ctx, shard)
		return err
	})
	return chain
}

// wholeChain waits until all is well, and returns the members of shard 0.
func (r *rig) wholeChain() (chain []*process) {
	r.until("shard 0 is whole", func() bool {
		r.awaitWhole()
		chain = r.chain(0)
		return len(chain) == r.Replicas
	})
	return chain
}

// inChain reports whether any of the nodes is a member.
func inChain(s admin.Shard, nodes ...*process) bool {
	return slices.ContainsFunc(s.Members, func(m admin.Member) bool {
		return slices.ContainsFunc(nodes, func(p *process) bool { return m.Node == nodeName(p) })
	})
}

// awaitReplaced waits until every chain is open without the nodes.
func (r *rig) awaitReplaced(nodes ...*process) {
	r.awaitStatus("the chains are open without "+names(nodes), func(s *admin.Status) bool {
		return s.Ready && !slices.ContainsFunc(s.Shards, func(shard admin.Shard) bool { return inChain(shard, nodes...) })
	})
}

// epochs rises whenever any chain is reconfigured.
func (r *rig) epochs() (sum int) {
	for _, shard := range r.status().Shards {
		sum += int(shard.Epoch)
	}
	return sum
}

// operate makes an operator's call about a node, such as (*admin.Client).Drain.
func (r *rig) operate(call func(*admin.Client, context.Context, cluster.NodeName) error, p *process) {
	operator := r.cluster.Admin()
	defer operator.Close()
	r.must(call(operator, r.ctx, nodeName(p)))
}

func nodeName(p *process) cluster.NodeName { return cluster.NodeName(p.Name) }
