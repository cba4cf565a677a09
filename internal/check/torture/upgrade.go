package torture

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/check/torture/timeline"
	"example.com/catena/internal/cli/bench"
	"example.com/catena/internal/cli/launch"
)

// upgradeWait is the longest that any call should wait during an upgrade.
const upgradeWait = 250 * time.Millisecond

func upgrade(o *Options) []trial {
	plain := trial{
		name: "plain", kestrel: true, older: true, Settings: launch.Settings{Nodes: sized(o, 6, 4), Racks: 3, Shards: sized(o, 12, 4)},
		memory: sized(o, 512*bytesize.MiB, 256*bytesize.MiB), realms: sized(o, 60, 20), players: sized(o, 100, 20), rate: sized(o, 5000.0, shortRate),
		script: func(r *rig) { r.upgradeInTurns(slices.Collect(slices.Chunk(r.cluster.Nodes(), 1))) },
	}
	tls := plain
	tls.name, tls.tls, tls.script = "tls", true, func(r *rig) {
		racks := make([][]*process, r.Racks)
		for i, p := range r.cluster.Nodes() {
			racks[i%r.Racks] = append(racks[i%r.Racks], p)
		}
		r.upgradeInTurns(racks)
	}
	return []trial{plain, tls}
}

// olderProgram is the one that an upgrade starts from.
func (o *Options) olderProgram() string { return cmp.Or(o.From, o.Binary) }

// upgradeInTurns follows the manual: to the new program, half way back, forward again, and through `catena upgrade`.
// The nodes of one turn restart together, and each member has a turn of its own.
func (r *rig) upgradeInTurns(nodes [][]*process) {
	members := slices.Collect(slices.Chunk(r.cluster.Members(), 1))
	all, half := slices.Concat(nodes, members), slices.Concat(nodes[len(nodes)/2:], members[len(members)/2:])
	stopOlderClient := r.startOlderClient()
	defer stopOlderClient()
	before := r.status().Level
	r.upgradeStep("to the new program", func() { r.replacePrograms(r.options.Binary, all) })
	r.upgradeStep("half way back", func() { r.replacePrograms(r.options.olderProgram(), half) })
	r.upgradeStep("forward again", func() { r.replacePrograms(r.options.Binary, half) })
	r.demandLevel(before)
	r.upgradeStep("catena upgrade", func() {
		r.mustCommand(r.options.Binary, "upgrade")
		r.demandLevel(release.Highest)
		r.sleep(sized(r.options, 10*time.Second, 300*time.Millisecond))
	})
	r.upgradeStep("restarts at the new level", func() { r.replacePrograms(r.options.Binary, [][]*process{nodes[0], members[0]}) })
	r.demandLevel(release.Highest)
}

func (r *rig) demandLevel(want release.Level) {
	if got := r.status().Level; got != want {
		r.must(fmt.Errorf("the cluster is at level %d, and not at %d", got, want))
	}
}

// upgradeStep reports the longest wait of any kind of call. A call that fails is a violation, unless the run is too short and crowded to tell.
func (r *rig) upgradeStep(label string, steps func()) {
	w := r.during(label, steps)
	r.target(fmt.Sprintf("%s, longest wait at most %v", label, upgradeWait), func() (string, bool) {
		var all timeline.Summary
		for _, s := range []timeline.Summary{r.line.Sum(w), r.otherCalls.Sum(w)} {
			all.Count, all.Failed, all.Longest = all.Count+s.Count, all.Failed+s.Failed, max(all.Longest, s.Longest)
		}
		if all.Failed > 0 && !r.options.Short {
			r.violation(fmt.Errorf("%s: %d calls failed; the whole run had %v", label, all.Failed, &r.load.failures))
		}
		return fmt.Sprintf("%s in %d calls; %d failed", millis(all.Longest), all.Count, all.Failed), all.Longest <= upgradeWait && all.Failed == 0 && all.Count > 0
	})
}

// replacePrograms takes the turns in any order.
func (r *rig) replacePrograms(program string, turns [][]*process) {
	for _, i := range r.random.Perm(len(turns)) {
		r.say("  restarting %s", names(turns[i]))
		r.hold(turns[i])
		var stopping sync.WaitGroup
		for _, p := range turns[i] {
			stopping.Go(func() { r.violation(p.Stop(patience)) })
		}
		stopping.Wait()
		for _, p := range turns[i] {
			// The program may follow another that starts it.
			p.Args[slices.IndexFunc(p.Args, func(arg string) bool { return arg == r.options.Binary || arg == r.options.olderProgram() })] = program
		}
		r.restore(turns[i]...)
		r.awaitStatus("each member's present run is up", func(s *admin.Status) bool {
			return !slices.ContainsFunc(s.Membership, func(m admin.ServiceMember) bool {
				return m.State != admin.ServiceUp || m.PID != r.cluster.Process(m.Name).PID()
			})
		})
		if r.awaitWhole(); !r.options.Short {
			r.mustCommand(r.options.olderProgram(), "wait")
		}
	}
}

// startOlderClient keeps the older program's own Go client trading, in runs that each end with an audit.
func (r *rig) startOlderClient() (stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	runs := 0
	trade := func() {
		var report struct {
			Errors *int64 `json:"errors"`
			Audit  string `json:"audit"`
		}
		text := r.mustCommand(r.options.From, "bench", "trade", "--json", "--skip-cost", "--clean",
			"--rate", "200", "--realms", "50", "--players", "10", "--warm-up", "0s", "--duration", "20s")
		if r.must(json.Unmarshal(text, &report)); report.Errors == nil || *report.Errors > 0 || report.Audit != bench.AuditOK {
			r.must(fmt.Errorf("calls of the older client failed: %.2000s", text))
		}
	}
	running.Go(func() {
		for r.options.From != "" && !stopped.Load() && r.attempt(trade) {
			runs++
		}
	})
	return func() {
		stopped.Store(true)
		if running.Wait(); runs > 0 {
			r.say("older client: %d runs with no failed call, and with an audit that passes", runs)
		}
	}
}

// mustCommand runs a command as an operator would, and returns its output.
func (r *rig) mustCommand(program string, args ...string) (output []byte) {
	r.patiently(func(ctx context.Context) (err error) {
		var messages bytes.Buffer
		command := exec.CommandContext(ctx, program, slices.Concat(args, []string{"--cluster", r.cluster.Address()}, r.cluster.Certs().Flags(transport.Admin))...)
		command.Stderr = &messages
		if output, err = command.Output(); err != nil {
			return fmt.Errorf("catena %s: %w: %s", args[0], err, &messages)
		}
		return nil
	})
	return output
}
