package cli

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/text/shell"
	"example.com/catena/internal/replication/reshard"
)

// moveFlags are those of the commands that change what shards own.
type moveFlags struct {
	Patience time.Duration `env:"-" default:"5m" help:"Give up after this long without progress."`

	clusterFlags `embed:""`
}

// withCommand tells of the progress each second, if there is news.
func (f *moveFlags) withCommand(ctx context.Context, console *Console, run func(*reshard.Command) error) error {
	if f.Patience <= 0 {
		return usage(fmt.Errorf("--patience is %v, and must be above zero", f.Patience))
	}
	return f.withAdmin(func(operator *admin.Client) error {
		command := &reshard.Command{Operator: operator, Patience: f.Patience}
		watching, stop := context.WithCancel(ctx)
		var watcher sync.WaitGroup
		watcher.Go(func() {
			for last := describeMoves(reshard.Progress{}); sleep.For(watching, time.Second); {
				if news := describeMoves(command.Progress()); news != last {
					console.note("%s", news)
					last = news
				}
			}
		})
		err := run(command)
		stop()
		watcher.Wait()
		if p := command.Progress(); err != nil && p.Planned > 0 {
			return fmt.Errorf("%w. %d of %d ranges have moved, and stay where they are; run this again to go on", err, p.Moved, p.Planned)
		}
		return err
	})
}

func describeMoves(p reshard.Progress) string {
	text := fmt.Sprintf("moved %d of %d ranges, %s", p.Moved, p.Planned, humanize.IBytes(uint64(p.Bytes)))
	if p.WaitsFor != nil {
		text += "; waiting: " + shell.Printable(p.WaitsFor.Error())
	}
	return text
}

type reshardCommand struct {
	Shards int `arg:"" env:"-" name:"n" help:"How many shards are to share the partitions, beside those that isolate one."`

	moveFlags `embed:""`
}

func (c *reshardCommand) Run(ctx context.Context, console *Console) error {
	if c.Shards < 1 || c.Shards > cluster.MaxShards {
		return usage(fmt.Errorf("a cluster has 1 to %d shards, not %d", cluster.MaxShards, c.Shards))
	}
	return c.withCommand(ctx, console, func(command *reshard.Command) error {
		layout, err := command.Run(ctx, reshard.Spread(c.Shards))
		if err == nil {
			console.confirm("shards in use: %d, with %d more that isolate a partition and %d that are empty",
				c.Shards, layout.Isolated(), len(layout)-c.Shards-layout.Isolated())
		}
		return err
	})
}

type isolateCommand struct {
	Partition string `arg:"" env:"-" help:"The partition."`
	Undo      bool   `env:"-" help:"Put it back among the others, and leave its shard empty."`

	moveFlags `embed:""`
}

func (c *isolateCommand) Run(ctx context.Context, console *Console) error {
	if err := checkPartitionName(c.Partition); err != nil {
		return usage(err)
	}
	goal, result := reshard.Isolate(c.Partition), "%s has shard %d to itself"
	if c.Undo {
		goal, result = reshard.Rejoin(c.Partition), "%s shares shard %d with others"
	}
	return c.withCommand(ctx, console, func(command *reshard.Command) error {
		layout, err := command.Run(ctx, goal)
		if err == nil {
			console.confirm(result, shell.Printable(c.Partition), layout.Owner(cluster.HashOf(c.Partition)))
		}
		return err
	})
}

type openLostRangesCommand struct {
	moveFlags `embed:""`
}

func (c *openLostRangesCommand) Run(ctx context.Context, console *Console) error {
	return c.withCommand(ctx, console, func(command *reshard.Command) error {
		opened, err := command.OpenLost(ctx)
		if err == nil && len(opened) == 0 {
			console.confirm("every range has a shard")
		} else if err == nil {
			console.confirm("opened these hashes, with no keys: %v", opened)
		}
		return err
	})
}
