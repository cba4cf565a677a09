package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/alecthomas/kong"

	"example.com/catena"
	"example.com/catena/internal/cli/bench"
)

type benchCommand struct {
	Trade   benchTradeCommand   `cmd:"" help:"Load players, run trades and audit the result."`
	Read    benchReadCommand    `cmd:"" help:"Load players, and run gets whose answers are checked."`
	Mix     benchMixCommand     `cmd:"" help:"Run a game's mix of trades, gets, scans, saves and deletes."`
	Kestrel benchKestrelCommand `cmd:"" set:"realms=1500" set:"players=100" set:"realm_skew=0.8" set:"player_skew=0" set:"duration=120s" set:"warm_up=20s" set:"rate_counts=trades" help:"Run trades, gets, saves and logins on players of 75 KB each."` //nolint:staticcheck // kong takes one set tag for each variable
	Feed    benchFeedCommand    `cmd:"" help:"Consume the change feed beside another load, and check its order."`
	Merge   benchMergeCommand   `cmd:"" help:"Join the JSON of benchmarks that ran side by side."`
}

func (c *benchCommand) Validate(command *kong.Context) error {
	return refuseZero(command, "rate", "p99", "in-flight", "online", "timeout")
}

type benchTradeCommand struct {
	benchFlags   `embed:""`
	bench.Trades `embed:""`
}

func (c *benchTradeCommand) Run(ctx context.Context, console *Console) error {
	return c.run(ctx, console, bench.Workload{Trades: c.Trades}, catena.Options{})
}

type readFlags struct {
	Gets   int  `default:"1" help:"Keys in each read."`
	Spread bool `help:"Read from all of a chain's members instead of its tail."`
}

type benchReadCommand struct {
	benchFlags `embed:""`
	readFlags  `embed:""`
}

func (c *benchReadCommand) Run(ctx context.Context, console *Console) error {
	return c.run(ctx, console, bench.Workload{Mix: bench.Mix{Reads: 1}, Gets: c.Gets}, catena.Options{SpreadReads: c.Spread})
}

type benchMixCommand struct {
	benchFlags   `embed:""`
	bench.Mix    `embed:""`
	bench.Trades `embed:""`
	readFlags    `embed:""`
}

func (c *benchMixCommand) Run(ctx context.Context, console *Console) error {
	return c.run(ctx, console, bench.Workload{Trades: c.Trades, Mix: c.Mix, Gets: c.Gets}, catena.Options{SpreadReads: c.Spread})
}

type benchKestrelCommand struct {
	benchFlags    `embed:""`
	bench.Kestrel `embed:""`
	bench.Trades  `embed:""`
}

func (c *benchKestrelCommand) Run(ctx context.Context, console *Console) error {
	if (c.SkipCost || c.SkipStorage) && c.Schedule.P99 != 0 {
		return usage(errors.New("--skip-cost and --skip-storage cannot be used with --p99, which asks the nodes whether their disk use stays level"))
	}
	return c.run(ctx, console, bench.Workload{Trades: c.Trades, Kestrel: &c.Kestrel, Gets: 1}, catena.Options{})
}

type benchFlags struct {
	Schedule    bench.Schedule   `embed:""`
	Population  bench.Population `embed:""`
	Clients     int              `default:"1" help:"Number of clients, each with its own connections to the nodes."`
	SkipCost    bool             `help:"Do not ask every node what it used. With thousands of nodes, the asking disturbs the run."`
	SkipStorage bool             `help:"Do not sample the nodes' metrics, which tell whether their disk use stays level. In a short run the sampling shows in the p99."`
	JSON        bool             `env:"-" name:"json" help:"Print JSON."`

	clusterFlags `embed:""`
}

const (
	mostClients  = 10_000
	longestStart = 1 << 10
)

func (f *benchFlags) run(ctx context.Context, console *Console, workload bench.Workload, options catena.Options) error {
	workload.Population = f.Population
	if err := errors.Join(f.Schedule.Check(), workload.Check()); err != nil {
		return usage(err)
	}
	if f.Clients < 1 || f.Clients > mostClients {
		return usage(fmt.Errorf("--clients is %d; it must be from 1 to %d", f.Clients, mostClients))
	}
	status, err := f.status(ctx)
	if err != nil {
		return err
	}
	config := bench.Config{Workload: workload, Servers: bench.NewServers(&f.Network, status), SkipCost: f.SkipCost, SkipStorage: f.SkipStorage, Progress: console.Err}
	config.Input = func(ctx context.Context) ([]byte, error) { return console.readInput(ctx, "-", longestStart) }
	defer config.Servers.Close()
	// Closing the clients also ends the calls in flight after a signal.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for range f.Clients {
		client, err := f.connect(options)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, client.Close)
		config.Clients = append(config.Clients, client)
	}
	b, err := bench.New(config)
	if err != nil {
		return err
	}
	report, err := b.Execute(ctx, f.Schedule)
	if err != nil {
		return codedError{err, exitFailure}
	}
	return console.printReport(report, f.JSON)
}

func (c *Console) printReport(report *bench.Report, asJSON bool) (err error) {
	if asJSON {
		err = c.printJSON(report)
	} else {
		err = report.WriteText(c.Out)
	}
	if report.Audit != bench.AuditOK {
		return codedError{errors.New("the audit " + report.Audit), exitMismatch}
	}
	return errors.Join(report.Err(), err)
}

type benchFeedCommand struct {
	bench.Following `embed:""`
	clusterFlags    `embed:""`
}

func (c *benchFeedCommand) Run(ctx context.Context, console *Console) error {
	if err := c.Following.Check(); err != nil {
		return usage(err)
	}
	status, err := c.status(ctx)
	if err != nil {
		return err
	}
	servers := bench.NewServers(&c.Network, status)
	defer servers.Close()
	return c.withClient(func(client *catena.Client) error { return bench.Follow(ctx, c.Following, client, servers, console.Out) })
}

type benchMergeCommand struct {
	Files []string `arg:"" help:"Files with the output of --json."`
	JSON  bool     `env:"-" name:"json" help:"Print JSON."`
}

const largestReport = 256 << 20

func (c *benchMergeCommand) Run(ctx context.Context, console *Console) error {
	var merged *bench.Report
	for _, path := range c.Files {
		text, err := console.readInput(ctx, path, largestReport)
		if err != nil {
			return err
		}
		report, err := bench.ParseReport(text)
		if merged == nil {
			merged = report
		} else if err == nil {
			err = merged.Merge(report)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", inputName(path), err)
		}
	}
	return console.printReport(merged, c.JSON)
}
