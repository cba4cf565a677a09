package plan

import (
	"errors"
	"fmt"

	"example.com/catena/internal/base/cluster"
)

// An operator's call can arrive long after it was made, or twice, and then meet another outage than the one
// that it was for. So it names the version of the map that its caller saw, and does nothing if
// what it would change has taken a turn since. Lesser changes go on all the time, and do not count.

// ErrOvertaken is part of the refusal of such a call.
var ErrOvertaken = errors.New("see `catena status`, and give the command again if it still applies")

// turns has the version of each record's last turn. It is no part of a snapshot, after which every record's last change counts as one.
type turns struct {
	nodes  map[cluster.NodeName]cluster.MapVersion
	shards map[cluster.ShardID]cluster.MapVersion
}

func noteTurn[K comparable](turns *map[K]cluster.MapVersion, key K, v cluster.MapVersion) {
	if *turns == nil {
		*turns = map[K]cluster.MapVersion{}
	}
	(*turns)[key] = v
}

// TurnsFrom reports whether the node has restarted, gone down, come back or been given an order. old may be nil.
func (r *NodeRecord) TurnsFrom(old *NodeRecord) bool {
	return r.OrderedSince(old) || r.Run != old.Run || (r.State == cluster.NodeDown) != (old.State == cluster.NodeDown)
}

// isOrder reports whether c is an operator's order for its nodes, which carries no clock. One that changes nothing still overrules those before it.
func (c *Change) isOrder() bool { return c.Clock == 0 }

// OrderedSince reports whether an operator has drained, undrained or removed the node, or its disk's fate has changed. old may be nil.
func (r *NodeRecord) OrderedSince(old *NodeRecord) bool {
	return old == nil || r.Draining != old.Draining || r.Destroyed != old.Destroyed || r.Removed != old.Removed
}

// turnsFrom reports whether an epoch has opened, or a word has lapsed. old may be nil.
func (r *ShardRecord) turnsFrom(old *ShardRecord) bool {
	return old == nil || r.Config.LastOpened() != old.Config.LastOpened() || old.HasWord() && !r.HasWord()
}

// NodeTurn returns the version at which the node last took a turn. See NodeRecord.TurnsFrom.
func (s *State) NodeTurn(name cluster.NodeName) cluster.MapVersion { return s.turns.nodes[name] }

// ShardTurn returns the version at which the shard last opened an epoch, or an operator's word for it lapsed.
func (s *State) ShardTurn(id cluster.ShardID) cluster.MapVersion { return s.turns.shards[id] }

// Following returns the change of a command, unless that rests on something which has taken a turn after the version seen.
func (p *Planner) Following(seen cluster.MapVersion, command func() (*Change, error)) (*Change, error) {
	change, err := command()
	if change == nil || err != nil {
		return nil, err
	}
	if err := p.checkTurns(seen, change); err != nil {
		p.sync()
		return nil, fmt.Errorf("%w since the command was given: %w", err, ErrOvertaken)
	}
	return change, nil
}

func (p *Planner) checkTurns(seen cluster.MapVersion, c *Change) error {
	if seen > p.state.Version() {
		return errors.New("the membership service has gone back")
	}
	var names []cluster.NodeName
	for _, r := range c.Nodes {
		if r.OrderedSince(p.state.Node(r.Name)) {
			names = append(names, r.Name)
		}
	}
	for _, r := range c.Shards {
		id := r.Config.Shard
		if p.state.ShardTurn(id) > seen {
			return fmt.Errorf("shard %d has changed", id)
		}
		names = append(names, p.state.Shard(id).Holders()...)
	}
	for _, n := range p.lookUp(names) {
		// The leader acts on what it knows of a node before that is on record.
		if known, _ := n.wantedRecord(); p.state.NodeTurn(n.Node) > seen || known.TurnsFrom(&n.record) {
			return fmt.Errorf("node %q has changed", n.Node)
		}
	}
	return nil
}
