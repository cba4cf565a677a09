// Command torture runs a cluster of real processes through a scenario of
// faults. It exits with 0 only if the cluster kept every promise.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"example.com/catena/internal/check/torture"
)

func main() {
	var flags struct {
		Scenario        string `arg:"" help:"One of the scenarios above."`
		torture.Options `embed:""`
	}
	description := "Runs a cluster through faults, under load, and checks that it keeps its promises.\n"
	for _, s := range torture.Scenarios {
		description += fmt.Sprintf("\n    %-11s %s", s.Name, s.Summary)
	}
	command := kong.Parse(&flags, kong.Name("torture"), kong.Description(description))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command.FatalIfErrorf(torture.Run(ctx, flags.Scenario, flags.Options, os.Stdout))
}
