package plan

import (
	"errors"
	"fmt"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// An operator's call can arrive long after it was made, or twice, and then meet another outage than the one
// that it was for. So it names the version of the map that its caller saw, and does nothing if
// what it would change has taken a turn since. Lesser changes go on all the time, and do not count.

// ErrOvertaken is part of the refusal of such a call.
var ErrOvertaken = errors.New("see `catena status`, and give the command again if it still applies")

// Following returns the change of a command, unless that rests on something which has taken a turn after the version seen.
func (j *Commands) Following(seen cluster.MapVersion, command func() (*state.Change, error)) (*state.Change, error) {
	change, err := command()
	if change == nil || err != nil {
		return nil, err
	}
	if err := j.checkTurns(seen, change); err != nil {
		j.sync()
		return nil, fmt.Errorf("%w since the command was given: %w", err, ErrOvertaken)
	}
	return change, nil
}

func (j *Commands) checkTurns(seen cluster.MapVersion, c *state.Change) error {
	if seen > j.state.Version() {
		return errors.New("the membership service has gone back")
	}
	var names []cluster.NodeName
	for _, r := range c.Nodes {
		if r.OrderedSince(j.state.Node(r.Name)) {
			names = append(names, r.Name)
		}
	}
	for _, r := range c.Shards {
		id := r.Config.Shard
		if j.state.ShardTurn(id) > seen {
			return fmt.Errorf("shard %d has changed", id)
		}
		names = append(names, j.state.Shard(id).Holders()...)
	}
	for _, n := range j.lookUp(names) {
		// The leader acts on what it knows of a node before that is on record.
		if known, _ := n.wantedRecord(); j.state.NodeTurn(n.Node) > seen || known.TurnsFrom(&n.record) {
			return fmt.Errorf("node %q has changed", n.Node)
		}
	}
	return nil
}
