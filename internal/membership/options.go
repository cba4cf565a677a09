package membership

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/text/setting"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

// Options are the flags of one member. The same ones serve for the first start
// and for every later one.
type Options struct {
	Name      string   `help:"A label for this member in status and logs (default: its address)."`
	Dir       string   `help:"The folder for this member's data." required:"" type:"path"`
	Listen    string   `help:"The address to listen on." required:"" placeholder:"HOST:PORT"`
	Advertise string   `help:"The address that others reach this member at (default: --listen)." placeholder:"HOST:PORT"`
	Peers     []string `help:"The addresses of all members, this one included. A new cluster starts only when all of them are running with empty folders." required:"" placeholder:"HOST:PORT"`

	Shards    int           `help:"The number of shards. Fixed at the first start." default:"16"`
	Replicas  int           `help:"The number of copies of each shard. Fixed at the first start." default:"3"`
	MinCopies int           `help:"The fewest copies with which a shard takes writes. Fixed at the first start." default:"2"`
	IDWindow  time.Duration `help:"How long an expiring request ID is remembered. Fixed at the first start." default:"1h" name:"id-window"`

	// AwaitRestore keeps an early client from reading an empty cluster, or spoiling its restore. It is off because
	// such a cluster serves nothing. Turn it on for a restore, a cut-over or a standby. See journal/freeze.md.
	AwaitRestore bool `help:"Serve no call until a backup has been restored into the new cluster. It counts only at the first start."`
	// FirstLevel is for tests of clusters that are yet to be upgraded.
	FirstLevel *release.Level `help:"Found a new cluster at this level, or at least at 2, and not at the highest." hidden:""`

	Nodes          int           `help:"Wait for this many nodes before the first placement (default: until nodes stop arriving)."`
	StandInGrace   time.Duration `help:"How long a failed node may stay away before its copies are rebuilt elsewhere." default:"5m"`
	FailureTimeout time.Duration `help:"How long a node or a link may be silent, or a disk stalled, before it is replaced. An overload lengthens it (default: 100ms to 250ms, following the cluster's own delays)."`
	SlowFrom       time.Duration `help:"The least lasting delay for which a node can be replaced as slow. It must also be four times that of its peers." default:"10ms"`

	transport.Network `embed:""`

	// Logger defaults to slog.Default().
	Logger *slog.Logger `kong:"-"`
}

func (o *Options) settings() cluster.Settings {
	return cluster.Settings{Shards: o.Shards, Replicas: o.Replicas, MinCopies: o.MinCopies, IDWindow: o.IDWindow, AwaitRestore: o.AwaitRestore}
}

// Planning returns the options of a leader's planner.
func (o *Options) Planning() plan.Options {
	return plan.Options{
		FirstNodes: o.Nodes, StandInGrace: o.StandInGrace,
		Detection: plan.Detection{Silence: o.FailureTimeout, Stall: o.FailureTimeout, SlowFrom: o.SlowFrom},
	}
}

// complete fills in the defaults that depend on other flags, and checks the result.
func (o *Options) complete() error {
	o.Advertise = cmp.Or(o.Advertise, o.Listen)
	o.Name = cmp.Or(o.Name, o.Advertise)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	peers, err := setting.Addresses(strings.Join(o.Peers, ","))
	if err != nil {
		return fmt.Errorf("--peers: %w", err)
	}
	o.Peers = slices.Sorted(slices.Values(peers))
	switch {
	case o.Dir == "":
		return errors.New("--dir is empty")
	case !slices.Contains(o.Peers, o.Advertise):
		return fmt.Errorf("--peers must list this member's own address, %s; set --advertise if others know it by another", o.Advertise)
	case len(slices.Compact(slices.Clone(o.Peers))) != len(o.Peers):
		return errors.New("--peers lists an address twice")
	case len(o.Peers)%2 == 0:
		return fmt.Errorf("--peers lists %d members; use 3 or 5, or 1 for a test", len(o.Peers))
	case o.Shards > cluster.MaxShards:
		return fmt.Errorf("--shards is %d; the limit is %d", o.Shards, cluster.MaxShards)
	case o.IDWindow <= 0:
		return fmt.Errorf("--id-window is %s; it must be positive", o.IDWindow)
	case o.Nodes < 0:
		return fmt.Errorf("--nodes is %d; it must not be negative", o.Nodes)
	case min(o.StandInGrace, o.FailureTimeout, o.SlowFrom) < 0:
		return errors.New("--stand-in-grace, --failure-timeout and --slow-from must not be negative")
	}
	return errors.Join(state.CheckSettings(o.settings()), o.CheckServer(o.Advertise))
}
