package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/text/shell"
)

type recoverCommand struct {
	Without []string `required:"" env:"-" sep:"none" placeholder:"NODE|RACK|MEMBER" help:"What to go on without: a node, a rack for all its absent nodes, or the address of a stopped member of the membership service. May be repeated."`

	clusterFlags `embed:""`
}

func (c *recoverCommand) Run(ctx context.Context) error {
	return c.withAdmin(func(operator *admin.Client) error {
		if err := operator.RecoverWithout(ctx, c.Without); err != nil {
			return err
		}
		s := watch(ctx, operator, c.Timeout, func(s *admin.Status) bool { return c.leftWaiting(s) == nil || len(c.awaited(s, offered)) > 0 })
		if s == nil {
			return errors.New("the command was taken, but the status is not to be had; run `catena status` to see whether any shard still waits")
		}
		return c.leftWaiting(s)
	})
}

// leftWaiting names the shards that still wait for a node which they were to go on without. The word covers only those that
// were ready for it, and is not given again unasked, since it may have lapsed.
func (c *recoverCommand) leftWaiting(s *admin.Status) error {
	ids := c.awaited(s, heldUp)
	if len(ids) == 0 {
		return nil
	}
	return fmt.Errorf("the command was taken, but these shards still wait for what it names: %s. `catena status` says why, and may offer it again", admin.Some(ids))
}

// awaited returns the shards that wait in some way for one of the absent nodes that the command names.
func (c *recoverCommand) awaited(s *admin.Status, waits func(*admin.Shard, cluster.NodeName) bool) (ids []cluster.ShardID) {
	named := map[cluster.NodeName]bool{}
	for _, name := range c.Without {
		isRack := !slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return string(n.Name) == name })
		for _, n := range s.Nodes {
			if string(n.Name) == name || isRack && n.Rack == cluster.PlaceName(name) && !n.State.Works() {
				named[n.Name] = true
			}
		}
	}
	for _, shard := range s.Shards {
		if slices.ContainsFunc(shard.WaitsFor, func(node cluster.NodeName) bool { return named[node] && waits(&shard, node) }) {
			ids = append(ids, shard.ID)
		}
	}
	return ids
}

func offered(shard *admin.Shard, node cluster.NodeName) bool {
	return slices.Contains(shard.RecoversWithout, node)
}

// heldUp leaves out a chain that has gone on, and only keeps the node's place.
func heldUp(shard *admin.Shard, node cluster.NodeName) bool {
	return shard.Sealed || !shard.Available && slices.ContainsFunc(shard.Members, func(m admin.Member) bool { return m.Node == node })
}

type acceptLossCommand struct {
	Shard cluster.ShardID  `arg:"" help:"The shard's number."`
	Keep  cluster.NodeName `env:"-" placeholder:"NODE" help:"A node that has the history to go on from. It is needed if the shard has two."`

	clusterFlags `embed:""`
}

func (c *acceptLossCommand) Run(ctx context.Context) error {
	return c.withAdmin(func(operator *admin.Client) error {
		if err := operator.AcceptLoss(ctx, c.Shard, c.Keep); err != nil {
			return err
		}
		return c.outcome(watch(ctx, operator, c.Timeout, func(s *admin.Status) bool {
			return int(c.Shard) < len(s.Shards) && (s.Shards[c.Shard].Open || s.Shards[c.Shard].Lapsed)
		}))
	})
}

// outcome returns nil only if the shard has opened, since the word can lapse until then.
func (c *acceptLossCommand) outcome(s *admin.Status) error {
	if s == nil || int(c.Shard) >= len(s.Shards) {
		return fmt.Errorf("the command was taken, but the status is not to be had; run `catena status` to see whether shard %d has opened", c.Shard)
	}
	switch shard := s.Shards[c.Shard]; {
	case shard.Open:
		return nil
	case shard.Lapsed:
		return fmt.Errorf("the command has lapsed, and shard %d waits again: %s", c.Shard, shell.Printable(shard.Problem))
	default:
		return fmt.Errorf("the command was taken, but shard %d has not opened yet: %s. `catena wait` waits for it", c.Shard, shell.Printable(shard.Problem))
	}
}

type discardCommand struct {
	nodeArgs `embed:""`
	Shard    *cluster.ShardID `env:"-" placeholder:"N" help:"Discard only the copy of this shard."`
	Rows     bool             `env:"-" help:"With --shard, erase the rows that all its replicas keep of a range which it has given up, and no copy."`
}

func (c *discardCommand) Validate() error {
	if c.Rows && c.Shard == nil {
		return errors.New("--rows needs --shard")
	}
	return nil
}

func (c *discardCommand) Run(ctx context.Context) error {
	return c.withAdmin(func(operator *admin.Client) error {
		if c.Rows {
			return operator.DiscardRows(ctx, c.Node, *c.Shard)
		}
		return operator.Discard(ctx, c.Node, c.Shard)
	})
}
