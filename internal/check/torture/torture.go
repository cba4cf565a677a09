// Package torture runs a cluster of real processes through faults, under load,
// and checks that it keeps its promises.
//
// A scenario is a list of trials, each with a fresh cluster and a script of
// faults. Every trial has the same load and the same checks. A broken
// promise, a node over its memory budget or a cluster that does not recover is
// an error. Times are targets, which are reported as met or missed.
//
// A script stays within the contract's f failures, so no loss is excused.
package torture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// Options are the flags of the torture command.
type Options struct {
	Short        bool          `help:"Run the small version that go test runs."`
	Trial        string        `help:"Run only the scenario's trial of this name."`
	Kestrel      bool          `help:"Run disk-stall, join or power-loss on the data and traffic of catena bench kestrel."`
	TLS          bool          `name:"tls" help:"Run every cluster with TLS."`
	Seed         uint64        `default:"1" help:"Seed for the choice of faults and calls."`
	Rate         float64       `help:"Trades a second (default: half of the peak, which is measured first)."`
	Duration     time.Duration `default:"30m" help:"Length of the scenario mixed, and of the trials of slow that have no faulty node."`
	StandInGrace time.Duration `help:"Replace the scenario's grace period for stand-ins."`
	Out          string        `type:"path" default:"torture-out" help:"Folder for pictures, logs and the data of the clusters."`
	Binary       string        `type:"existingfile" help:"A catena program built with -tags faults (default: build it)."`
	From         string        `type:"existingfile" help:"The older catena program that the scenario upgrade starts from (default: the same program, at level 0)."`
	FirstPort    int           `default:"24000" help:"The first of 1,000 loopback ports to choose from."`
}

// sized picks a value for the size of the run.
func sized[T any](o *Options, full, short T) T {
	if o.Short {
		return short
	}
	return full
}

// Scenario is a named list of trials.
type Scenario struct {
	Name, Summary string
	trials        func(*Options) []trial
}

// Scenarios lists every scenario.
var Scenarios = []Scenario{
	{"crash", "a head, a middle and a tail are killed, and then go silent", crash},
	{"disk-stall", "a node's database stalls, and then its whole disk", diskStall},
	{"slow", "a node's syncs, reads or packets are slow, it loses packets, or it is starved of CPU; and all are", slow},
	{"rack-flap", "a rack vanishes and returns, and at last stays away", rackFlap},
	{"leader-flap", "the rack with the membership leader is cut off for a moment, again and again", leaderFlap},
	{"join", "a replica copies a large shard, and then loses its source", join},
	{"stalled-copy", "the disk of a replica that copies a large shard stalls again and again", stalledCopy},
	{"power-loss", "everything dies and loses unsynced writes, also with old and empty disks", powerLoss},
	{"membership", "the membership service loses its leader, its quorum and its disks", membership},
	{"overload", "nodes of one core are offered ten times their peak, and small nodes a flood of large values", overload},
	{"links", "links are reset and cut, and replies are lost", links},
	{"lasting-cuts", "nodes or racks lose each other for good, and some the membership service too", lastingCuts},
	{"disks", "disks fill up, break, flip bits and go back in time", disks},
	{"disk-full", "disks fill with data, or are filled by another program", diskFull},
	{"last-disk", "a chain fails member by member, and the last one loses its disk", lastDisk},
	{"retry", "one ID is repeated after each kind of repair, and after its expiry", retry},
	{"upgrade", "the program is replaced node by node, half way back and forward again, and the level is raised", upgrade},
	{"mixed", "all kinds of fault, at random", mixed},
}

// onKestrel has the trial that replaces a scenario's own under Options.Kestrel.
var onKestrel = map[string]func(*Options) []trial{"disk-stall": diskStallOnKestrel, "join": joinOnKestrel, "power-loss": powerLossOnKestrel}

// trial is one cluster's life. Zero fields take defaults.
type trial struct {
	name string
	launch.Settings
	memory          bytesize.Size
	standInGrace    time.Duration
	realms, players int
	// kestrel gives the load the shape of `catena bench kestrel`.
	kestrel bool
	// rate, or else the share ofPeak, replaces half of the peak.
	rate, ofPeak float64
	// volatile disks can lose their unsynced writes, and are slower for it.
	volatile bool
	// diskSize, if set, gives each node a disk of that size.
	diskSize bytesize.Size
	// copyRate, if set, replaces the nodes' default.
	copyRate bytesize.Size
	// oneCore pins each node to a core of its own.
	oneCore bool
	// older starts the cluster on Options.From, or else at level 0.
	older  bool
	tls    bool
	script func(*rig)
}

// choose returns the trials of a scenario that the options ask for.
func (o *Options) choose(name string) ([]trial, error) {
	i := slices.IndexFunc(Scenarios, func(s Scenario) bool { return s.Name == name })
	switch {
	case i < 0:
		return nil, fmt.Errorf("there is no scenario %q", name)
	case !(o.Rate >= 0) || o.Duration < 0 || o.StandInGrace < 0:
		return nil, errors.New("--rate, --duration and --stand-in-grace must not be negative")
	case o.Kestrel && onKestrel[name] == nil:
		return nil, fmt.Errorf("--kestrel is only for the scenarios %q", slices.Sorted(maps.Keys(onKestrel)))
	}
	all := Scenarios[i].trials
	if o.Kestrel {
		all = onKestrel[name]
	}
	var names []string
	trials := slices.DeleteFunc(all(o), func(t trial) bool {
		names = append(names, t.name)
		return o.Trial != "" && t.name != o.Trial
	})
	if len(trials) == 0 {
		return nil, fmt.Errorf("%s has no trial %q, only %q", name, o.Trial, names)
	}
	return trials, nil
}

// Run runs a scenario and reports to out. It returns nil only if every check held.
func Run(ctx context.Context, name string, o Options, out io.Writer) (err error) {
	trials, err := o.choose(name)
	if err != nil {
		return err
	}
	if o.Binary == "" {
		defer testcluster.RemoveBuilds()
		if o.Binary, err = testcluster.Build("faults"); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(o.Out, 0o755); err != nil {
		return err
	}
	for _, t := range trials {
		t.name = strings.TrimSuffix(name+"-"+t.name, "-")
		t.Settings = t.WithDefaults()
		t.memory = cmp.Or(t.memory, sized(&o, bytesize.GiB, 256*bytesize.MiB))
		t.realms, t.players = cmp.Or(t.realms, sized(&o, 1000, 200)), cmp.Or(t.players, sized(&o, 1000, 10))
		t.standInGrace = cmp.Or(o.StandInGrace, t.standInGrace)
		dir, dirErr := os.MkdirTemp(o.Out, t.name+"-")
		if dirErr == nil {
			dir, dirErr = filepath.Abs(dir)
		}
		if dirErr != nil {
			return errors.Join(err, dirErr)
		}
		if failure := newRig(ctx, &o, t, dir, out).run(); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s (its files are in %s): %w", t.name, dir, failure))
		}
	}
	return err
}
