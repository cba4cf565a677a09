package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// The cluster that a run starts. Three replicas promise to survive two failures.
const (
	nodeCount  = 5
	shards     = 6
	tolerated  = 2
	nodeMemory = 128 // MiB
	idWindow   = 12 * time.Second
	// ownPorts are its processes' and their proxies'. The clusters into which backups and archives are restored have the next.
	ownPorts   = 2 * (nodeCount + launch.Members)
	sparePorts = 1 + launch.Members
)

// A process is a node or a member of the membership service, across its restarts.
type process struct {
	testcluster.Process
	advertised string       // its proxy's address, if there is one
	proxy      net.Listener // open only while it runs, so that a dead process refuses connections
	switches   string       // the file that has its faults, if there is one
	switched   object
	switching  sync.Mutex
	peaks      []float64   // of resident MiB, one for each run that was stopped
	halts      []time.Time // its kills, and its pauses, which a kill may follow
}

func (p *process) String() string { return p.Name }

type cluster struct {
	binary, dir    string
	certs          string // the folder of the certificates, if it has TLS
	nodes, members []*process
	network        *network // nil if the processes talk directly
}

func newCluster(o *Options, dir string) *cluster {
	c := &cluster{binary: o.Binary, dir: dir}
	settings := launch.Settings{Nodes: nodeCount, Shards: shards, Replicas: tolerated + 1, IDWindow: idWindow, Port: o.Port}
	if o.TLS {
		c.certs = filepath.Join(dir, "certs")
	}
	if o.ThreeRacks {
		settings.Racks = 3
	}
	plan := launch.Plan{Settings: settings.WithDefaults(), Binary: cmp.Or(o.From, o.Binary), Dir: dir, NodeMemory: nodeMemory * mebibyte}
	if o.Cuts {
		// The plan's ports are those that the processes know each other by, and so the proxies'.
		plan.Port += nodeCount + launch.Members
		c.network = &network{pid: (*process).PID}
	}
	for i, command := range slices.Concat(plan.NodeCommands(), plan.MemberCommands()) {
		p := c.newProcess(command)
		if o.Cuts {
			p.advertised, p.Address = p.Address, launch.Loopback(o.Port+i)
			p.Args[slices.Index(p.Args, "--listen")+1] = p.Address
			p.Args = append(p.Args, "--advertise", p.advertised)
			c.network.processes = append(c.network.processes, p)
		}
		if o.Steps || o.Clocks || o.Power {
			p.switches, p.switched = filepath.Join(dir, p.Name+".faults"), object{"Volatile": o.Power && i < nodeCount}
			p.Env = append(p.Env, "CATENA_FAULTS="+p.switches)
		}
		if o.Mixed && i < nodeCount {
			p.Args = append(p.Args, "--split-at", splitAt)
		}
		if i < nodeCount {
			c.nodes = append(c.nodes, p)
		} else {
			p.Args = append(p.Args, "--stand-in-grace", "3s")
			c.members = append(c.members, p)
		}
	}
	return c
}

// startSpare starts a cluster of one node that awaits a restore, with the same program and certificates. It empties dir first.
func (c *cluster) startSpare(ctx context.Context, dir string, port int) (*cluster, error) {
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o755)); err != nil {
		return nil, err
	}
	settings := launch.Settings{Nodes: 1, Shards: 4, Replicas: 1, MinCopies: 1, Port: port, AwaitRestore: true}
	plan := launch.Plan{Settings: settings.WithDefaults(), Binary: c.binary, Dir: dir, NodeMemory: 4 * nodeMemory * mebibyte}
	var all []*process
	for _, command := range slices.Concat(plan.NodeCommands(), plan.MemberCommands()) {
		all = append(all, c.newProcess(command))
	}
	spare := &cluster{binary: c.binary, dir: dir, certs: c.certs, nodes: all[:1], members: all[1:]}
	var err error
	for _, p := range all {
		err = errors.Join(err, spare.start(p))
	}
	if err == nil {
		err = spare.awaitWhole(ctx)
	}
	if err != nil {
		kill(all...)
	}
	return spare, err
}

func (c *cluster) newProcess(command launch.Command) *process {
	command.Args = append(command.Args, c.flagsOf("node")...)
	return &process{Process: testcluster.Process{Command: command}}
}

func (c *cluster) everyone() []*process { return slices.Concat(c.members, c.nodes) }

func (c *cluster) addresses() []string {
	var addresses []string
	for _, p := range c.nodes {
		addresses = append(addresses, p.Address)
	}
	return addresses
}

func (c *cluster) start(p *process) (err error) {
	if err := p.Crashed(); err != nil {
		return err // a new run would hide it
	}
	if err := p.setStop(""); err != nil {
		return err
	}
	if c.network != nil {
		if p.proxy, err = net.Listen("tcp", p.advertised); err != nil {
			return err
		}
		go c.network.serve(p.proxy, p)
	}
	return p.Start()
}

// crashed returns an error for each process that has ended without being told to.
func (c *cluster) crashed() (err error) {
	for _, p := range c.everyone() {
		err = errors.Join(err, p.Crashed())
	}
	return err
}

func (p *process) closeProxy() {
	if p.proxy != nil {
		p.proxy.Close()
	}
}

// kill ends the processes at once.
func kill(processes ...*process) {
	var all []*testcluster.Process
	for _, p := range processes {
		p.notePeak()
		all = append(all, &p.Process)
	}
	testcluster.Kill(all...)
	each(processes, (*process).noteHalt)
	each(processes, (*process).closeProxy)
}

func (p *process) noteHalt() { p.halts = append(p.halts, time.Now()) }

// terminate asks the processes to end, and waits until they have.
func terminate(processes ...*process) error {
	var group errgroup.Group
	for _, p := range processes {
		p.notePeak()
		group.Go(func() error {
			defer p.closeProxy()
			// Any exit code will do: a process that has only just begun dies of the signal.
			deadline := time.Now().Add(patience)
			if err := p.Stop(patience); err != nil && time.Now().After(deadline) {
				return fmt.Errorf("%s did not exit when asked to: %w", p, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func each(processes []*process, do func(*process)) {
	for _, p := range processes {
		do(p)
	}
}

func without(all, left []*process) []*process {
	return slices.DeleteFunc(slices.Clone(all), func(p *process) bool { return slices.Contains(left, p) })
}
