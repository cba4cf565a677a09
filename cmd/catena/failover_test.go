package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/bench"
)

// load is trades that run in the background until they are audited.
type load struct {
	shell
	bench *bench.Bench
	// latest has, for each realm, when the newest of its applied trades was due.
	latest  [16]atomic.Int64
	unknown atomic.Int64
	// failed counts the calls that the client took, and that were neither applied nor refused.
	failed       atomic.Int64
	firstFailure atomic.Pointer[error]
	stop         func()
}

// startLoad has a short timeout, which leaves trades unknown, so that the audit has to resolve them.
func startLoad(s shell) *load { return startLoadWithin(s, time.Second) }

func startLoadWithin(s shell, timeout time.Duration) *load {
	client, err := catena.NewClient(s.cluster, &catena.Options{Timeout: timeout, Network: s.network()})
	s.must(err)
	s.Cleanup(client.Close)
	l := &load{shell: s}
	config := bench.Config{Workload: bench.Reference(), Clients: []*catena.Client{client}, Observe: func(c bench.Call) {
		switch c.Outcome {
		case catena.Applied:
			l.latest[c.Realm].Store(c.Intended.UnixNano())
		case catena.Unknown:
			l.unknown.Add(1)
		}
		// An open loop has slots for minutes, so it is late only if this process has had no core.
		if e, _ := errors.AsType[*catena.Error](c.Err); c.Outcome != catena.Applied && c.Outcome != catena.Refused && e != bench.ErrLate {
			l.firstFailure.CompareAndSwap(nil, new(c.Err))
			l.failed.Add(1)
		}
	}}
	config.Realms, config.Players, config.Retries, config.Refusals = len(l.latest), 50, 0.1, 0.05
	l.bench, err = bench.New(config)
	s.must(err)
	s.must(l.bench.Load(s.ctx))
	l.start()
	return l
}

// start may follow stop.
func (l *load) start() {
	ctx, cancel := context.WithCancel(l.ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		l.bench.Run(ctx, bench.Phase{Rate: 4000})
	}()
	l.stop = func() {
		cancel()
		<-stopped
	}
	l.Cleanup(l.stop)
	l.awaitTrades()
}

// awaitTrades returns once every realm has applied a trade that is due from now on.
func (l *load) awaitTrades() {
	l.Helper()
	since := time.Now().Add(200 * time.Millisecond).UnixNano()
	for realm := range l.latest {
		l.awaitThat(fmt.Sprintf("realm %d trades", realm), func() bool { return l.latest[realm].Load() > since })
	}
}

func (l *load) awaitThat(what string, holds func() bool) {
	l.Helper()
	testcluster.Await(l.ctx, l.T, what, holds)
}

// audit fails the test if a trade was lost or doubled, or if replicas differ.
func (l *load) audit() {
	l.Helper()
	l.stop()
	l.must(l.bench.Audit(l.ctx))
	l.ok("verify")
}

// rejoined returns nil once the cluster is whole, with this run of the node in some chains.
func rejoined(s *admin.Status, node string, pid int) error {
	for _, n := range s.Nodes {
		if string(n.Name) == node && n.PID == pid && n.State == cluster.NodeUp && n.Replicas > 0 && s.Whole {
			return nil
		}
	}
	return fmt.Errorf("%s has not rejoined a whole cluster: %s", node, s.Problem)
}

func (s shell) awaitRejoined(c *testcluster.Cluster, p *testcluster.Process) {
	s.Helper()
	s.must(c.WaitWhole(s.ctx))
	_, err := c.Wait(s.ctx, func(status *admin.Status) error { return rejoined(status, p.Name, p.PID()) })
	s.must(err)
}

func TestKillsUnderLoadLoseAndDoubleNothing(t *testing.T) {
	t.Parallel()
	testcluster.InjectsFaults(t)
	for name, nodes := range map[string]int{"with spare nodes": 5, "with no spare node": 3} {
		t.Run(name, func(t *testing.T) {
			testcluster.Parallel(t)
			c, s := smallCluster(t, nodes)
			load := startLoad(s)
			for place, role := range []string{"head", "middle", "tail"} {
				chain, err := c.Chain(s.ctx, cluster.ShardOf(load.bench.Partition(0), c.Settings().Shards))
				s.must(err)
				victim := chain[place]
				t.Logf("killing the %s, %s", role, victim.Name)
				victim.Kill()
				load.awaitTrades()
				s.must(victim.Start())
				s.awaitRejoined(c, victim)
				load.awaitTrades()
			}

			t.Log("killing everything")
			c.KillAll()
			s.must(c.StartAll())
			load.awaitTrades()
			s.must(c.WaitWhole(s.ctx))
			load.audit()
		})
	}
}

func TestTradesLeftUnknownAreSettledAfterARestart(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	c, s := smallCluster(t, 3)
	load := startLoad(s)
	// Frozen nodes keep their connections open, so the calls on them stay in doubt.
	for _, p := range c.All() {
		p.Pause()
	}
	load.awaitThat("trades are unknown", func() bool { return load.unknown.Load() > 100 })
	c.Nodes()[0].Kill()
	for _, p := range c.All() {
		p.Resume()
	}
	load.awaitTrades()
	c.KillAll()
	load.stop()
	s.must(c.StartAll())
	s.must(c.WaitWhole(s.ctx))
	load.audit()
}
