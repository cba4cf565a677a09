// Command catena runs a Catena cluster's processes, and talks to them.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"example.com/catena/internal/cli"
	"example.com/catena/internal/node/threads"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		threads.Tune()
	}
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Main(ctx, os.Args[1:], &cli.Console{In: os.Stdin, Out: os.Stdout, Err: os.Stderr}))
}
