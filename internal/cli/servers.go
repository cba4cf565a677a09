package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"syscall"

	"github.com/alecthomas/kong"

	"example.com/catena/internal/admin/logging"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/membership"
	"example.com/catena/internal/node"
)

type upCommand struct {
	launch.Options `embed:""`
}

func (c *upCommand) Validate(command *kong.Context) error {
	return refuseZero(command, "nodes", "shards", "replicas", "min-copies", "racks", "id-window", "port", "node-cores")
}

func (c *upCommand) Run(ctx context.Context, console *Console) error {
	c.DefaultMemory, c.LeastMemory = node.DefaultMemory(), node.MinMemory
	return launch.Up(ctx, c.Options, console.Out)
}

type nodeCommand struct {
	node.Options `embed:""`
	Log          logging.Options `embed:""`
}

func (c *nodeCommand) Run(ctx context.Context, console *Console, ignored ignoredVariables) error {
	err := serve(c.Log, ignored, console, func() error { return node.Run(ctx, c.Options) })
	if !errors.Is(err, node.ErrStartAgain) || ctx.Err() != nil {
		return err
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	console.flush()
	return syscall.Exec(program, os.Args, os.Environ())
}

type membershipCommand struct {
	membership.Options `embed:""`
	Log                logging.Options `embed:""`
}

func (c *membershipCommand) Validate(command *kong.Context) error {
	return refuseZero(command, "stand-in-grace", "failure-timeout")
}

func (c *membershipCommand) Run(ctx context.Context, console *Console, ignored ignoredVariables) error {
	return serve(c.Log, ignored, console, func() error { return membership.Run(ctx, c.Options) })
}

// serve runs a server with its log on standard error.
func serve(log logging.Options, ignored ignoredVariables, console *Console, run func() error) error {
	queue := logging.NewQueue(console.Err)
	console.Err, console.flush = queue, queue.Flush
	if err := log.Start(console.Err); err != nil {
		return err
	}
	if log.LogFormat == "json" {
		// The error that ends the server must be a record too.
		console.Err = logging.Lines{Level: slog.LevelError, Message: "stopped by an error"}
	}
	if len(ignored) > 0 {
		slog.Warn("these variables are not settings, and have no effect", "variables", []string(ignored))
	}
	if err := run(); err != nil {
		return err
	}
	slog.Info("stopped")
	return nil
}
