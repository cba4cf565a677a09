package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/cli/launch"
)

type waitCommand struct {
	Nodes int           `env:"-" placeholder:"N" help:"Also wait until this many nodes are up and hold replicas."`
	Whole bool          `env:"-" default:"true" negatable:"" help:"Wait until every shard has all its full copies. With --no-whole, one node in 50 may be slow and have stand-ins, and the next stop can leave a shard one full copy."`
	For   time.Duration `env:"-" default:"10m" help:"Give up after this long."`

	clusterFlags `embed:""`
}

const (
	// progressEvery is how often a wait says what it waits for.
	progressEvery = 5 * time.Second
	// A cluster is also whole for a moment between two moves. A chain that is then
	// changing would stall if the membership leader stopped, so the map must rest this long.
	quietFor = 2 * time.Second
	// Among many nodes some are always slow, so one in benchedShare may be benched.
	benchedShare = 50
)

func (c *waitCommand) Run(ctx context.Context, console *Console) error {
	return c.withAdmin(func(operator *admin.Client) error { return c.wait(ctx, console, operator) })
}

func (c *waitCommand) wait(ctx context.Context, console *Console, operator *admin.Client) error {
	ctx, cancel := context.WithTimeout(ctx, c.For)
	defer cancel()
	g := c.newGate()
	check := func(s *admin.Status) error { return g.check(s, time.Now()) }
	for {
		round, cancel := context.WithTimeout(ctx, progressEvery)
		s, err := launch.Poll(round, operator, check)
		final := round.Err() == nil
		cancel()
		if err == nil && !s.Whole {
			console.note("not waiting for these nodes, which have been slow and have stand-ins: %v", benched(s))
		}
		if err == nil && s.NoneToSpare != "" {
			console.note("the stop of a node will close its shards, since %s", s.NoneToSpare)
		}
		if err == nil || final {
			return err
		} else if ctx.Err() != nil {
			return fmt.Errorf("gave up waiting: %w", err)
		}
		console.note("waiting: %v", err)
	}
}

// gate follows the statuses of one wait.
type gate struct {
	command *waitCommand
	last    admin.Status
	// since is when the cluster came to rest.
	since time.Time
	// restless has the shards that have done without a node. In a large cluster some always do, so their epochs do not count there.
	restless map[cluster.ShardID]bool
}

func (c *waitCommand) newGate() *gate {
	return &gate{command: c, restless: map[cluster.ShardID]bool{}}
}

// check returns nil when any one process can be stopped safely.
func (g *gate) check(s *admin.Status, now time.Time) error {
	g.note(s)
	err := cmp.Or(g.command.whole(s), g.command.spare(s), g.command.running(s))
	if g.changed(s) || err != nil && mayBench(s) == 0 {
		g.since = now
	}
	if g.last = *s; err != nil {
		return err
	}
	if now.Sub(g.since) < quietFor {
		return errors.New("the chains are still changing")
	}
	return launch.Ready(s, nil)
}

func (g *gate) note(s *admin.Status) {
	if mayBench(s) == 0 {
		return
	}
	for i := range s.Shards {
		shard := &s.Shards[i]
		if !shard.Whole && (shard.Benched != "" || slices.ContainsFunc(shard.Members, func(m admin.Member) bool { return m.StandIn })) {
			g.restless[shard.ID] = true
		}
	}
}

func (g *gate) changed(s *admin.Status) bool {
	if len(g.restless) == 0 {
		return s.Version != g.last.Version
	}
	return !slices.EqualFunc(s.Nodes, g.last.Nodes, func(a, b admin.Node) bool { return a.PID == b.PID }) ||
		!slices.EqualFunc(s.Shards, g.last.Shards, func(a, b admin.Shard) bool { return a.Epoch == b.Epoch || g.restless[a.ID] })
}

func mayBench(s *admin.Status) int {
	if !s.Current || len(s.LostRanges) > 0 {
		return 0
	}
	return len(s.Nodes) / benchedShare
}

func benched(s *admin.Status) (nodes []cluster.NodeName) {
	for i := range s.Shards {
		if node := s.Shards[i].Benched; node != "" {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// whole returns nil if the shards lack nothing, or with --no-whole, only a few benched nodes. One that has restarted is never among those before it has caught up.
func (c *waitCommand) whole(s *admin.Status) error {
	most := mayBench(s)
	if most == 0 || c.Whole {
		return launch.Whole(s, nil)
	}
	for i := range s.Shards {
		if shard := &s.Shards[i]; !shard.Whole && shard.Benched == "" {
			return fmt.Errorf("shard %d: %s", shard.ID, shard.Problem)
		}
	}
	if count := len(benched(s)); count > most {
		return fmt.Errorf("%d nodes have been slow and are not back in their chains, and at most %d may be", count, most)
	}
	return nil
}

// spare returns nil if the service has found that each shard can do without any one more node.
func (c *waitCommand) spare(s *admin.Status) error {
	for i := range s.Shards {
		shard := &s.Shards[i]
		if excused := !c.Whole && shard.Benched != "" && !shard.StopCloses; shard.StopRisk != "" && !excused {
			return errors.New(strings.TrimSuffix(fmt.Sprintf("shard %d: %s; %s", shard.ID, shard.StopRisk, shard.Problem), "; "))
		}
	}
	return nil
}

// running returns nil if the members are, and reach each other, and if the nodes that hold replicas are running.
func (c *waitCommand) running(s *admin.Status) error {
	for _, m := range s.Membership {
		if m.State != admin.ServiceUp {
			return fmt.Errorf("the member %s is %s", m.Name, m.State)
		}
	}
	for _, m := range s.Membership {
		if len(m.Misses) > 0 {
			return fmt.Errorf("the member %s does not reach %s", m.Name, strings.Join(m.Misses, " or "))
		}
	}
	serving, idle := 0, ""
	for _, n := range s.Nodes {
		switch why := cmp.Or(n.Obstacle, n.Problem); {
		case n.Replicas > 0 && !n.State.Works():
			return fmt.Errorf("the node %s is %s", n.Name, n.State)
		case n.Replicas > 0:
			serving++
		case why != "":
			idle = fmt.Sprintf("; %s has none: %s", n.Name, why)
		}
	}
	if serving < c.Nodes {
		return fmt.Errorf("%d of %d nodes hold replicas%s", serving, c.Nodes, idle)
	}
	return nil
}
