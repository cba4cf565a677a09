package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// mostShards is what the cluster grows to before the faults. A shard that is added and lost before it has opened needs an operator's word.
const mostShards = shards + 2

// keepMoving runs reshard and isolate, one after the other, with backups beside them, until stop is called.
// A fault may make any of them give up. stop then demands that one last reshard succeeds.
func (n *nemesis) keepMoving() (stop func() error, _ error) {
	if !n.load.options.Moves {
		return func() error { return nil }, nil
	}
	if err := steps(n.operator.mustReshard(mostShards), n.healed, n.operator.mustReshard(mostShards-1)); err != nil {
		return nil, err
	}
	stopMoves := background(n.ctx, func(ctx context.Context) error {
		random := rand.New(rand.NewPCG(n.load.options.Seed, 1))
		for isolated := ""; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			// One shard is left for a partition to have alone.
			args := []string{"reshard", fmt.Sprint(mostShards - 1 - random.IntN(3))}
			if owners := n.load.partitions; isolated != "" {
				args = []string{"isolate", "--undo", isolated}
			} else if random.IntN(3) == 0 {
				isolated = owners[random.IntN(len(owners))].name
				args = []string{"isolate", isolated}
			}
			if n.operator.move(args) && args[1] == "--undo" {
				isolated = ""
			}
		}
		return nil
	})
	stopBackups := n.operator.keepBackingUp()
	return func() error {
		return errors.Join(stopMoves(), steps(n.healed, n.operator.mustReshard(shards)), stopBackups())
	}, nil
}

// move reports whether the command has succeeded.
func (o *operator) move(args []string) bool {
	output, err := o.tool(append(args, "--patience", "5s")...)
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	o.load.logf("%s: %s", strings.Join(args, " "), lines[len(lines)-1])
	return err == nil
}

// mustReshard runs the command again only if splits have kept undoing its work. Each shard splits once, so those end.
func (o *operator) mustReshard(count int) step {
	return func() error {
		for deadline := time.Now().Add(3 * patience); ; {
			output, err := o.toolWithin(3*patience, "reshard", fmt.Sprint(count))
			if !o.load.options.Mixed || !strings.Contains(string(output), "the ranges keep changing") || time.Now().After(deadline) {
				return err
			}
		}
	}
}
