package launch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
)

// The leader repairs nothing while it describes the shards, so a large cluster is asked less often.
const pollEvery, pollEachShard = 50 * time.Millisecond, 100 * time.Microsecond

// Await polls the status at the addresses until check returns nil. If ctx ends
// first, the error says what was still missing.
func Await(ctx context.Context, network *transport.Network, addresses []string, check func(*admin.Status) error) (*admin.Status, error) {
	operator := admin.NewClient(network, addresses)
	defer operator.Close()
	return Poll(ctx, operator, check)
}

// Poll is Await with the caller's client. It gives up at once on addresses that cannot lead to its cluster.
func Poll(ctx context.Context, operator *admin.Client, check func(*admin.Status) error) (*admin.Status, error) {
	var missing error
	for {
		pause := pollEvery
		status, err := operator.Status(ctx)
		if err == nil {
			pause = max(pause, time.Duration(len(status.Shards))*pollEachShard)
			if err = check(status); err == nil {
				return status, nil
			}
		}
		if mismatch, ok := errors.AsType[*seeds.Mismatch](err); ok && mismatch.Final() {
			return nil, err
		}
		if missing == nil || ctx.Err() == nil {
			missing = err
		}
		if !sleep.For(ctx, pause) {
			return nil, missing
		}
	}
}

// Ready returns nil if every shard is open, and the status knows the present
// run of each of the nodes that is alive and has not been removed. Without that, it could still describe
// the cluster as it was before a restart.
func Ready(s *admin.Status, nodes []*Process) error {
	if !s.Ready {
		return problem(s)
	}
	return Registered(s, nodes)
}

// Registered is the part of Ready that concerns the nodes.
func Registered(s *admin.Status, nodes []*Process) error {
	for _, p := range nodes {
		known := func(n admin.Node) bool {
			return string(n.Name) == p.Name && n.PID == p.PID() && n.State.Works()
		}
		if p.State() == nil && !slices.ContainsFunc(s.Nodes, known) && !slices.Contains(s.Removed, cluster.NodeName(p.Name)) {
			return fmt.Errorf("%s is not up yet", p.Name)
		}
	}
	return nil
}

// Whole is Ready, with all of every shard's replicas caught up.
func Whole(s *admin.Status, nodes []*Process) error {
	if !s.Whole {
		return problem(s)
	}
	return Ready(s, nodes)
}

func problem(s *admin.Status) error {
	for _, shard := range s.Shards {
		if !shard.Whole && shard.Problem != "" {
			return fmt.Errorf("shard %d: %s", shard.ID, shard.Problem)
		}
	}
	if s.Problem == "" {
		return errors.New("the shards are not placed yet")
	}
	return errors.New(s.Problem)
}

// writeToEveryShard sends an entry down each chain. It records nothing, so that a restore can follow.
func writeToEveryShard(ctx context.Context, network *transport.Network, addresses []string) ([]cluster.Access, error) {
	operator := admin.NewClient(network, addresses)
	defer operator.Close()
	heads, err := control.Connect(ctx, network, operator, reportEvery/2)
	if err != nil {
		return nil, err
	}
	return heads.Probe(ctx)
}

// Addresses lists where the processes listen.
func Addresses(processes []*Process) []string {
	addresses := make([]string, len(processes))
	for i, p := range processes {
		addresses[i] = p.Address
	}
	return addresses
}
