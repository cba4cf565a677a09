package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/admin/retire"
	"example.com/catena/internal/base/net/certs"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/node"
)

// Options are the flags of `catena up`.
type Options struct {
	Dir       string `default:"catena-data" type:"path" help:"Folder for the cluster's data, settings and logs."`
	Settings  `embed:""`
	Memory    bytesize.Size `placeholder:"SIZE" help:"Memory to divide among the nodes (default: half of the machine's, or of the limit of its container or unit)."`
	NodeCores int           `placeholder:"N" help:"Processor cores that each node uses at once (default: one and a half times an even share, but at most one for each 64 MiB of its memory, or 2)."`
	TLS       bool          `name:"tls" help:"Use mutual TLS, with a CA and a certificate for each role in the folder certs of --dir."`

	// DefaultMemory stands in for a Memory of zero. LeastMemory is what one node needs.
	DefaultMemory, LeastMemory bytesize.Size `kong:"-"`
	// OnReady, if set, runs on a goroutine of its own once the cluster takes writes.
	OnReady func(address string) `kong:"-"`
}

const (
	// stopGrace is how long the children may take to stop before they are killed.
	stopGrace = 15 * time.Second
	// wholeGrace is how long "ready" waits for replicas that are catching up.
	wholeGrace = 3 * time.Second
	// reportEvery is how often a slow start says what it waits for.
	reportEvery = 10 * time.Second
)

// Up runs a cluster until ctx ends, and tells out what happens to it.
func Up(ctx context.Context, o Options, out io.Writer) error {
	plan, isNew, err := prepare(o)
	if err != nil {
		return err
	}
	l := &launcher{plan: plan, out: out, ended: make(chan *Process, plan.Nodes+Members)}
	defer l.stop()
	l.say("starting %d nodes and %d membership processes; data and logs are in %s", plan.Nodes, Members, plan.Dir)
	if o.TLS {
		l.say("clients need: %s", &Command{Args: plan.Certs.Flags(transport.Admin)})
	}
	if l.members, err = l.start(plan.MemberCommands()); err != nil {
		return err
	}
	if l.nodes, err = l.start(plan.NodeCommands()); err != nil {
		return err
	}
	return l.supervise(ctx, isNew, o.OnReady)
}

// prepare leaves a new folder untouched unless every check passes.
func prepare(o Options) (plan *Plan, isNew bool, err error) {
	plan = &Plan{Dir: o.Dir}
	if plan.Settings, isNew, err = settingsFor(o.Dir, o.Settings); err != nil {
		return nil, false, err
	}
	for _, c := range plan.NodeCommands() {
		if _, err := os.Stat(filepath.Join(c.Dir, retire.File)); err == nil {
			return nil, false, fmt.Errorf("the cluster in %s is retired, and would never become ready; choose another --dir", o.Dir)
		}
	}
	if plan.NodeMemory, err = o.divideMemory(plan.Nodes); err != nil {
		return nil, false, err
	}
	if o.NodeCores < 0 {
		return nil, false, fmt.Errorf("--node-cores is %d; it must be positive", o.NodeCores)
	}
	plan.NodeCores = o.divideCores(plan.Nodes, plan.NodeMemory)
	if plan.Binary, err = os.Executable(); err != nil {
		return nil, false, err
	}
	if err := CheckPorts(plan.Port, plan.Nodes+Members); err != nil {
		advice := "is it still running?"
		if isNew {
			advice = "choose others with --port"
		}
		return nil, false, fmt.Errorf("%w. The cluster needs ports %d to %d; %s", err, plan.Port, plan.Port+plan.Nodes+Members-1, advice)
	}
	if isNew {
		err = saveSettings(o.Dir, plan.Settings)
	}
	if err == nil && o.TLS {
		plan.Certs = certs.Local(filepath.Join(o.Dir, "certs"))
		err = plan.Certs.Make()
	}
	return plan, isNew, err
}

func (o *Options) divideMemory(nodes int) (bytesize.Size, error) {
	share := cmp.Or(o.Memory, o.DefaultMemory) / bytesize.Size(nodes) / bytesize.MiB * bytesize.MiB
	if share < o.LeastMemory && o.Memory != 0 {
		return 0, fmt.Errorf("--memory is too small for %d nodes, which need %v each and %v in all", nodes, o.LeastMemory, o.LeastMemory*bytesize.Size(nodes))
	}
	return max(share, o.LeastMemory), nil
}

// divideCores returns each node's cores. With every core each, nodes would spend much
// of their time waking idle threads. A share and a half leaves room for uneven load.
func (o *Options) divideCores(nodes int, nodeMemory bytesize.Size) int {
	cores := runtime.GOMAXPROCS(0)
	share := (3*cores + 2*nodes - 1) / (2 * nodes)
	// A node that is given --cores does not keep to what its memory affords.
	return cmp.Or(o.NodeCores, min(max(share, 2), node.CoresFor(nodeMemory), cores))
}

type launcher struct {
	plan           *Plan
	members, nodes []*Process
	ended          chan *Process

	outMutex sync.Mutex
	out      io.Writer
}

func (l *launcher) say(format string, args ...any) {
	l.outMutex.Lock()
	defer l.outMutex.Unlock()
	fmt.Fprintf(l.out, format+"\n", args...)
}

// start returns the processes that it started even with an error.
func (l *launcher) start(commands []Command) (started []*Process, _ error) {
	for _, c := range commands {
		p, err := Start(c)
		if err != nil {
			return started, err
		}
		started = append(started, p)
		go func() {
			<-p.Done()
			l.ended <- p
		}()
	}
	return started, nil
}

func (l *launcher) stop() { Stop(stopGrace, slices.Concat(l.members, l.nodes)...) }

func (l *launcher) supervise(ctx context.Context, isNew bool, onReady func(string)) error {
	ctx, cancel := context.WithCancel(ctx)
	ready := make(chan []cluster.Access, 1)
	var waiter sync.WaitGroup
	defer waiter.Wait()
	defer cancel()
	waiter.Go(func() {
		if access := l.awaitChains(ctx); access != nil {
			ready <- access
		}
	})
	for starting := true; ; {
		select {
		case <-ctx.Done():
			l.say("stopping")
			return nil
		case access := <-ready:
			starting = false
			l.say("ready: %d shards with %d replicas each %s at %s", l.plan.Shards, l.plan.Replicas, describeAccess(access), l.nodes[0].Address)
			if onReady != nil {
				go onReady(l.nodes[0].Address)
			}
		case p := <-l.ended:
			// A new cluster needs every process to start. An old one may do with fewer, but not with none of a kind.
			if starting && (isNew || allEnded(l.nodes) || allEnded(l.members)) {
				return fmt.Errorf("%s ended (%v) before the cluster was ready. %s ends with:\n%s", p.Name, p.State(), p.Log, p.LogTail(5))
			}
			l.say("%s ended (%v); its log is %s. To restart it:\n  %s", p.Name, p.State(), p.Log, &p.Command)
		}
	}
}

func allEnded(processes []*Process) bool {
	return !slices.ContainsFunc(processes, func(p *Process) bool { return p.State() == nil })
}

func describeAccess(access []cluster.Access) string {
	switch {
	case slices.Contains(access, cluster.Ceded):
		return "serve no call, since a standby has been promoted in their place"
	case slices.ContainsFunc(access, cluster.Access.LacksRestore):
		return "wait for `catena restore`"
	case slices.Contains(access, cluster.Frozen):
		return "wait for `catena thaw`, and serve reads"
	}
	return "take writes"
}

// awaitChains returns each shard's access once all have committed an entry, or nil if ctx ends first.
func (l *launcher) awaitChains(ctx context.Context) []cluster.Access {
	for {
		attempt, cancel := context.WithTimeout(ctx, reportEvery)
		access, err := l.tryWrites(attempt)
		if err != nil {
			<-attempt.Done()
		}
		cancel()
		if ctx.Err() != nil {
			return nil
		} else if err == nil {
			return access
		}
		l.say("waiting: %v", err)
	}
}

func (l *launcher) tryWrites(ctx context.Context) ([]cluster.Access, error) {
	var readySince time.Time
	_, err := Await(ctx, l.plan.Certs.Network(transport.Admin), Addresses(slices.Concat(l.members, l.nodes)), func(s *admin.Status) error {
		if err := Ready(s, l.nodes); err != nil {
			return err
		}
		if readySince.IsZero() {
			readySince = time.Now()
		}
		if !s.Whole && time.Since(readySince) < wholeGrace {
			return errors.New("replicas are catching up")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return writeToEveryShard(ctx, l.plan.Certs.Network(transport.Admin), Addresses(l.nodes))
}
