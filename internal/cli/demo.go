package cli

import (
	"context"
	"errors"
	"fmt"
)

type demoCommand struct {
	upCommand `embed:""`
}

// Run is up, with one short benchmark once the cluster is ready.
func (c *demoCommand) Run(ctx context.Context, console *Console) error {
	if c.TLS {
		return usage(errors.New("demo runs without TLS; use `catena up --tls` and `catena bench trade`"))
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	failed := make(chan error, 1)
	c.OnReady = func(address string) {
		args := []string{"bench", "trade", "--cluster", address, "--realms", "100", "--in-flight", "2048", "--duration", "4s", "--clean"}
		if code := Main(ctx, args, console); code != 0 && ctx.Err() == nil {
			failed <- codedError{errors.New("the trades did not pass"), code}
			stop()
			return
		}
		fmt.Fprintf(console.Out, "The cluster stays up until Ctrl-C. Its status page is http://%s/\n", address)
	}
	err := c.upCommand.Run(ctx, console)
	if len(failed) > 0 {
		return <-failed
	}
	return err
}
