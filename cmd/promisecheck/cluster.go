package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// The cluster that the program starts. Three replicas promise to survive two failures.
const (
	nodeCount   = 5
	memberCount = 3
	shards      = 6
	tolerated   = 2
	nodeMemory  = 128 // MiB
	idWindow    = 12 * time.Second
)

// A process is a node or a member of the membership service, across its restarts.
type process struct {
	name, address, dir string
	advertised         string // its proxy's address, if there is one
	args               []string
	pid                atomic.Int64
	command            *exec.Cmd
	exited             chan struct{}
	told               atomic.Bool // to exit
	peaks              []float64   // of resident MiB, one for each run that was stopped
}

func (p *process) String() string { return p.name }

type cluster struct {
	binary         string
	nodes, members []*process
	network        *network   // nil if the processes talk directly
	deaths         chan error // processes that exited without being told to
}

func newCluster(o *options, dir string) *cluster {
	c := &cluster{binary: o.Binary, deaths: make(chan error, 1)}
	proxyOffset := 0
	if o.Cuts {
		c.network, proxyOffset = &network{}, nodeCount+memberCount
	}
	add := func(role string, number, port int, args ...string) *process {
		p := &process{name: fmt.Sprint(role, number), address: fmt.Sprint("127.0.0.1:", port)}
		p.dir = filepath.Join(dir, p.name)
		p.args = append([]string{role, "--name", p.name, "--dir", p.dir, "--listen", p.address}, args...)
		if o.Cuts {
			p.advertised = fmt.Sprint("127.0.0.1:", port+proxyOffset)
			p.args = append(p.args, "--advertise", p.advertised)
			c.network.processes = append(c.network.processes, p)
		}
		return p
	}
	var addresses []string
	for i := range memberCount {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", o.Port+nodeCount+i+proxyOffset))
	}
	peers := strings.Join(addresses, ",")
	for i := range memberCount {
		c.members = append(c.members, add("membership", i+1, o.Port+nodeCount+i, "--peers", peers,
			"--nodes", fmt.Sprint(nodeCount), "--shards", fmt.Sprint(shards),
			"--id-window", idWindow.String(), "--stand-in-grace", "3s"))
	}
	racks := nodeCount
	if o.ThreeRacks {
		racks = 3
	}
	for i := range nodeCount {
		c.nodes = append(c.nodes, add("node", i+1, o.Port+i, "--membership", peers,
			"--rack", fmt.Sprint("rack", i%racks+1), "--host", fmt.Sprint("host", i+1), "--memory", fmt.Sprint(nodeMemory, "MiB")))
	}
	return c
}

func (c *cluster) everyone() []*process { return slices.Concat(c.members, c.nodes) }

func (c *cluster) addresses() []string {
	var addresses []string
	for _, p := range c.nodes {
		addresses = append(addresses, p.address)
	}
	return addresses
}

func (c *cluster) start(processes ...*process) error {
	for _, p := range processes {
		log, err := os.OpenFile(p.dir+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
		if err != nil {
			return err
		}
		command, exited := exec.Command(c.binary, p.args...), make(chan struct{})
		command.Stdout, command.Stderr = log, log
		closeProxy, err := c.openProxy(p)
		if err != nil {
			return errors.Join(err, log.Close())
		}
		if err := errors.Join(command.Start(), log.Close()); err != nil {
			closeProxy()
			return err
		}
		p.pid.Store(int64(command.Process.Pid))
		p.command, p.exited = command, exited
		p.told.Store(false)
		go func() {
			defer close(exited)
			defer closeProxy()
			if err := command.Wait(); !p.told.Load() {
				select {
				case c.deaths <- fmt.Errorf("%s exited by itself (%w); see %s.log", p.name, err, p.dir):
				default:
				}
			}
		}()
	}
	return nil
}

// openProxy listens for one run of p, so that a dead process refuses connections as it would without.
func (c *cluster) openProxy(p *process) (closeProxy func(), err error) {
	if c.network == nil {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", p.advertised)
	if err != nil {
		return nil, err
	}
	go c.network.serve(listener, p)
	return func() { listener.Close() }, nil
}

func without(all, left []*process) []*process {
	return slices.DeleteFunc(slices.Clone(all), func(p *process) bool { return slices.Contains(left, p) })
}

func signalAll(signal syscall.Signal, processes ...*process) {
	for _, p := range processes {
		if p.command != nil {
			_ = p.command.Process.Signal(signal) // fails only if it has exited, which deaths reports
		}
	}
}

// stop signals the processes together, and waits until they have exited.
func stop(signal syscall.Signal, processes ...*process) error {
	for _, p := range processes {
		if !p.told.Swap(true) {
			p.notePeak()
		}
	}
	signalAll(signal, processes...)
	for _, p := range processes {
		if p.command == nil {
			continue
		}
		select {
		case <-p.exited:
		case <-time.After(patience):
			return fmt.Errorf("%s did not exit after the signal %q", p.name, signal)
		}
	}
	return nil
}

// tool runs a client command of the binary.
func (c *cluster) tool(args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	args = slices.Concat(args[:1], []string{"--cluster", strings.Join(c.addresses(), ",")}, args[1:])
	output, err := exec.CommandContext(ctx, c.binary, args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("catena %s: %w: %s", args[0], err, output)
	}
	return output, err
}

// verify demands that each shard's replicas are equal, and makes them read all their data.
func (c *cluster) verify() error {
	_, err := c.tool("verify")
	return err
}

type processStatus struct {
	Name, State string
	PID         int
	Leader      bool
}

type status struct {
	Version           int64
	Current, Whole    bool
	Nodes, Membership []processStatus
	Shards            []shardStatus
}

type shardStatus struct {
	Members         []struct{ Node string }
	Available       bool
	Problem         string
	RecoversWithout []string `json:"recovers_without"`
	KeptBy          []string `json:"kept_by"`
}

func (c *cluster) status() (s status, err error) {
	output, err := c.tool("status", "--json", "--timeout", "2s")
	if err != nil {
		return s, err
	}
	return s, json.Unmarshal(output, &s)
}

// whole reports whether s shows full chains, made of the processes that run now.
func (c *cluster) whole(s status) bool {
	listed := slices.Concat(s.Nodes, s.Membership)
	for _, p := range c.everyone() {
		if !slices.ContainsFunc(listed, func(l processStatus) bool { return l.PID == p.command.Process.Pid && l.State == "up" }) {
			return false
		}
	}
	return s.Current && s.Whole
}

// awaitWhole waits until the cluster has repaired itself, and can take f new failures.
func (c *cluster) awaitWhole(ctx context.Context) error {
	deadline := time.Now().Add(patience)
	for streak := 0; streak < 2; {
		select {
		case err := <-c.deaths:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(150 * time.Millisecond):
		}
		s, err := c.status()
		if streak++; err != nil || !c.whole(s) {
			streak = 0
		}
		if time.Now().After(deadline) {
			text, err := c.tool("status")
			return errors.Join(fmt.Errorf("with every process running, the cluster was not whole after %v:\n%s", patience, text), err)
		}
	}
	return nil
}
