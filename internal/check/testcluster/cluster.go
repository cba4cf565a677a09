// Package testcluster runs real Catena processes for tests and fault
// scenarios, with the command lines of `catena up`.
//
// A cluster's ports are reserved against every other user of this package on
// the machine, also while a process is down. No process outlives the program
// that started it. All methods are safe for concurrent use.
package testcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/certs"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/cli/launch"
)

// Options describe a cluster. Only Binary and Dir are required.
type Options struct {
	// Binary is a program from Build.
	Binary string
	// Dir is an absolute path for the data and the logs. The caller removes it.
	Dir string
	// Settings default as for `catena up`, but Port is ignored.
	launch.Settings
	// NodeMemory is each node's budget, 256 MiB by default.
	NodeMemory bytesize.Size
	// NodeFlags and MemberFlags are added to those command lines.
	NodeFlags, MemberFlags []string
	// TLS turns mutual TLS on. Cluster.Certs then has a certificate for each role.
	TLS bool
	// Prepare, if set, may change each command before its first start, such as its Env.
	Prepare func(*launch.Command)
	// FirstPort starts the range of 1,000 ports to choose from. The default is AnyRange.
	FirstPort int
}

// PatientService has the MemberFlags for a test that needs no node to be replaced. On a busy test
// machine a node can get no core for half a second, which nothing tells from a frozen one.
var PatientService = []string{"--failure-timeout", "10s", "--slow-from", "10s"}

// Cluster is a set of processes.
type Cluster struct {
	options Options
	plan    launch.Plan

	mutex          sync.Mutex
	members, nodes []*Process
	ports          []*Ports
}

// Start returns once the cluster is whole. The context bounds only that wait.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	c := &Cluster{options: o, plan: launch.Plan{
		Settings: o.WithDefaults(), Binary: o.Binary, Dir: o.Dir, NodeMemory: cmp.Or(o.NodeMemory, 256*bytesize.MiB),
	}}
	if err := errors.Join(c.plan.Check(), os.MkdirAll(o.Dir, 0o700)); err != nil {
		return nil, err
	}
	if o.TLS {
		c.plan.Certs = certs.Local(filepath.Join(o.Dir, "certs"))
		if err := c.plan.Certs.Make(); err != nil {
			return nil, err
		}
	}
	ports, err := ReservePorts(o.FirstPort, c.plan.Nodes+launch.Members)
	if err != nil {
		return nil, err
	}
	c.ports, c.plan.Port = []*Ports{ports}, ports.First
	for _, command := range c.plan.MemberCommands() {
		c.members = append(c.members, c.newProcess(command, o.MemberFlags))
	}
	for _, command := range c.plan.NodeCommands() {
		c.nodes = append(c.nodes, c.newProcess(command, o.NodeFlags))
	}
	if err = c.StartAll(); err == nil {
		err = c.WaitWhole(ctx)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) newProcess(command launch.Command, flags []string) *Process {
	command.Args = append(command.Args, flags...)
	if c.options.Prepare != nil {
		c.options.Prepare(&command)
	}
	return &Process{Command: command}
}

// AddNode starts one more storage node.
func (c *Cluster) AddNode() (*Process, error) {
	ports, err := ReservePorts(c.options.FirstPort, 1)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p := c.newProcess(c.plan.NodeCommand(len(c.nodes), ports.First), c.options.NodeFlags)
	c.nodes, c.ports = append(c.nodes, p), append(c.ports, ports)
	return p, p.Start()
}

// Close kills every process and frees the ports.
func (c *Cluster) Close() {
	c.KillAll()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, ports := range c.ports {
		ports.Release()
	}
}

// Settings returns the settings, with the defaults filled in.
func (c *Cluster) Settings() launch.Settings { return c.plan.Settings }

// Certs returns the folder of certificates, which is empty without TLS.
func (c *Cluster) Certs() certs.Local { return c.plan.Certs }

// Nodes lists the storage nodes: node1, node2 and so on.
func (c *Cluster) Nodes() []*Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// Members lists the membership service: membership1 to membership3.
func (c *Cluster) Members() []*Process { return slices.Clone(c.members) }

// All lists the members and then the nodes.
func (c *Cluster) All() []*Process { return append(c.Members(), c.Nodes()...) }

// Process returns the node or member with this name, or nil.
func (c *Cluster) Process(name string) *Process {
	for _, p := range c.All() {
		if p.Name == name {
			return p
		}
	}
	return nil
}

// Address lists every node, in the form that catena.NewClient and --cluster take.
func (c *Cluster) Address() string {
	var addresses []string
	for _, p := range c.Nodes() {
		addresses = append(addresses, p.Address)
	}
	return strings.Join(addresses, ",")
}

// KillAll kills every process at once.
func (c *Cluster) KillAll() { Kill(c.All()...) }

// EndPatience takes PatientService from the members' later runs.
func (c *Cluster) EndPatience() {
	for _, m := range c.members {
		first := slices.Index(m.Args, PatientService[0])
		m.Args = slices.Delete(m.Args, first, first+len(PatientService))
	}
}

// StartAll starts each process that is not running.
func (c *Cluster) StartAll() error {
	var failures []error
	for _, p := range c.All() {
		failures = append(failures, p.Start())
	}
	return errors.Join(failures...)
}

// Crashed returns an error, with the end of its log, for each process that
// has ended by itself and has not been started again, or has had a data race.
func (c *Cluster) Crashed() error {
	var crashes []error
	for _, p := range c.All() {
		crashes = append(crashes, p.Crashed(), p.raced())
	}
	return errors.Join(crashes...)
}

// Admin returns an operator's client for the processes that are awake now. The caller closes it.
func (c *Cluster) Admin() *admin.Client {
	return admin.NewClient(c.Certs().Network(transport.Admin), launch.Addresses(awake(c.All())))
}

// Status returns the cluster's status.
func (c *Cluster) Status(ctx context.Context) (*admin.Status, error) {
	operator := c.Admin()
	defer operator.Close()
	return operator.Status(ctx)
}

// Chain returns the members of a shard's chain, head first.
func (c *Cluster) Chain(ctx context.Context, shard cluster.ShardID) ([]*Process, error) {
	status, err := c.Wait(ctx, func(s *admin.Status) error {
		if !s.Current || int(shard) >= len(s.Shards) {
			return fmt.Errorf("shard %d has no current status: %s", shard, s.Problem)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var chain []*Process
	for _, m := range status.Shards[shard].Members {
		chain = append(chain, c.Process(string(m.Node)))
	}
	return chain, nil
}

// Wait polls the status until check returns nil. If ctx ends first, the error
// has check's last answer, and any crash that may explain it.
func (c *Cluster) Wait(ctx context.Context, check func(*admin.Status) error) (*admin.Status, error) {
	status, err := launch.Await(ctx, c.Certs().Network(transport.Admin), launch.Addresses(awake(c.All())), check)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("gave up waiting for the cluster: %w", err), c.Crashed())
	}
	return status, nil
}

// WaitUp waits until the service knows the present run of every node that is awake.
// An accept-loss that comes sooner goes on without the copies of a node that is still starting.
func (c *Cluster) WaitUp(ctx context.Context) error {
	_, err := c.Wait(ctx, func(s *admin.Status) error { return launch.Registered(s, awake(c.Nodes())) })
	return err
}

// WaitReady waits until every shard is open and every node that is awake is up.
func (c *Cluster) WaitReady(ctx context.Context) error {
	_, err := c.Wait(ctx, func(s *admin.Status) error { return launch.Ready(s, awake(c.Nodes())) })
	return err
}

// WaitWhole is WaitReady with every shard whole, and only nodes that are awake in its chain.
func (c *Cluster) WaitWhole(ctx context.Context) error {
	_, err := c.Wait(ctx, func(s *admin.Status) error {
		nodes := awake(c.Nodes())
		for _, n := range s.Nodes {
			isAwake := slices.ContainsFunc(nodes, func(p *launch.Process) bool { return p.Name == string(n.Name) })
			if n.Replicas > 0 && !isAwake {
				return fmt.Errorf("%s is away, but still in %d chains", n.Name, n.Replicas)
			}
		}
		return launch.Whole(s, nodes)
	})
	return err
}
