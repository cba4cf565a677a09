// Package promises tests Catena against its documents, from outside. It records what clients send
// and get back while processes and disks fail, and checks the record against a model.
//
// Its invariants:
//   - It uses only the public Go and TypeScript clients, JSON, gRPC with its batches and streams, the metrics and the catena command.
//     Only processes.go and packets.go import more of the module, to start servers and relays.
//   - Its faults stay within what Catena promises to survive, so every violation is a defect.
//     Only the forced recoveries go beyond that, so they come first, and only the payments of losses.go go on through them.
//   - It succeeds only if everything was checked and held. Otherwise it keeps its folder,
//     with the history and the logs.
package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Options are the flags of promisecheck.
type Options struct {
	Binary     string        `help:"The catena program, to start a cluster of its own and make it fail." xor:"target" required:""`
	Cluster    []string      `help:"Nodes of a running cluster to record from instead, with no faults." xor:"target" required:"" placeholder:"HOST:PORT"`
	From       string        `help:"An older catena program to start its own cluster with, and to upgrade from amid kills before the other faults." type:"existingfile"`
	Seed       uint64        `help:"Seed of the calls and the faults." default:"1"`
	Duration   time.Duration `help:"How long to make calls. They go on for up to 5 minutes more while a kind of answer has yet to occur." default:"3m"`
	Port       int           `help:"The first of the 16 loopback ports of its own cluster." default:"27000"`
	Dir        string        `help:"Where to make the run's folder (default: the temporary folder)."`
	Workers    int           `help:"Sequences of calls at once." default:"48"`
	Pause      time.Duration `help:"Mean wait between a worker's calls." default:"15ms"`
	Archive    int           `help:"MiB of checked data that is idle for most of the time (default: 640 in its own cluster without --disk or --mixed, else none)." default:"-1" placeholder:"MIB"`
	Large      int           `help:"More workers, which write and read values of 256 KiB to 4 MiB."`
	Saves      int           `help:"More workers, which replace, delete and scan values of about 4 to 64 KiB." default:"4"`
	Crowds     int           `help:"Partitions of about 15,000 keys, with a worker each, which are deleted in hundreds and scanned whole." default:"2"`
	Hogs       int           `help:"More workers, which each overload one partition with hundreds of calls at once." default:"1"`
	Spans      int           `help:"More workers, which commit and read over several partitions." default:"12"`
	Leases     int           `help:"More workers, which put, renew and read keys that expire. With any, one more repeats calls whose IDs end." default:"2"`
	Names      int           `help:"More workers, which use a few named IDs again once they have ended, and repeat the earlier calls."`
	Owners     int           `help:"More workers, which draw each property of a write by itself, on partitions of their own with an exact model." default:"6"`
	AllPairs   bool          `help:"Go on until the owners' applied writes have had every valid pair of properties."`
	Mixed      bool          `help:"Run all features at once: --moves, --restores, --names, --large and --three-racks, with splits, exports, imports, forget-ids and a rack that flaps."`
	Feed       bool          `help:"Turn on the change feed of its own cluster, and follow it through every interface. Not with --disk." negatable:"" default:"true"`
	Moves      bool          `help:"Beside the other faults, keep moving ranges between shards with reshard and isolate, and keep restoring backups to a cluster on 4 more ports. Not with --disk."`
	Restores   bool          `help:"Beside the other faults, keep an archive, and keep restoring single partitions from it, and a cluster on 8 more ports to a time or as a standby. Needs the feed."`
	Rest       time.Duration `help:"The wait between two backups, restores or imports of one kind." default:"1s"`
	Clocks     bool          `help:"Beside the other faults, give one process after another a wrong clock. Needs a program built with -tags faults."`
	Freezes    int           `help:"The percentage of episodes of faults that are dealt once more, between a freeze and a thaw." default:"25" placeholder:"PERCENT"`
	Folders    bool          `help:"Make only the faults that harm files, come late or lose the membership service." xor:"deck"`
	Crashes    bool          `help:"Make only crashes, of any number of processes, which is several times as many." xor:"deck"`
	Steps      bool          `help:"Make only the faults that kill, pause or cut off a node at each step of a commit over several partitions. Needs Linux, and a program built with -tags faults." xor:"deck"`
	Power      bool          `help:"Make only power cuts of all nodes, which take or tear their unsynced writes. Needs a program built with -tags faults." xor:"deck"`
	Disk       int           `help:"Give each node a tmpfs of so many MiB, and make only the faults that fill them. Needs the right to mount." xor:"deck" placeholder:"MIB"`
	ThreeRacks bool          `help:"Put the five nodes in three racks instead of five, and often leave one rack alone."`
	Forced     bool          `help:"Before the calls, lose acknowledged writes by each kind of forced recovery, and check versions, guards and the copies that were left out. Not with --disk." negatable:"" default:"true"`
	Payers     int           `help:"Workers that make and repeat commits over several partitions all through the forced recoveries. With --clocks, a node's clock is then 70 s off. An export is imported on 4 more ports. Not with --from."`
	Budget     bool          `help:"Fail if a node has more memory resident than its budget. Not with --large." negatable:"" default:"true"`
	Late       time.Duration `help:"The least time for which the only node with the newest writes stays away after a blackout." default:"35s"`
	Lull       time.Duration `help:"Make no calls for this long before each episode of faults, and for a second or so into it."`
	Burst      int           `help:"Before the faults, demand that regular bursts of this many asynchronous calls are all applied. A burst must fit the queue of a new client: 7,000 do with 6 shards."`
	Cuts       bool          `help:"Put proxies between its own cluster's processes, and cut links too. Needs Linux." default:"true" negatable:""`
	Packets    float64       `help:"Beside the other faults, lose, double, delay, replay and damage this percentage each of the Go client's datagrams, and block them now and then. Not with --no-cuts." placeholder:"PERCENT"`
	IDWindow   time.Duration `help:"The running cluster's --id-window." default:"1h" name:"id-window"`
	TLS        bool          `help:"Run its own cluster with TLS, on a certificate for its partitions alone, beside a second game that strays into them. Not with --from." name:"tls"`
	TypeScript string        `help:"Make some of the calls through the TypeScript client, which has been built in this folder. Not with --from." name:"typescript" type:"existingdir" placeholder:"DIR"`
	TLSCA      string        `help:"Authorities of the running cluster." name:"tls-ca" and:"tls" placeholder:"FILE"`
	TLSCert    string        `help:"Certificate that may write." name:"tls-cert" and:"tls" placeholder:"FILE"`
	TLSKey     string        `help:"The certificate's private key." name:"tls-key" and:"tls" placeholder:"FILE"`

	// behind has the address of each node of its own cluster, by that of its proxy.
	behind map[string]string
}

// Run makes a record and judges it.
func Run(ctx context.Context, o *Options) error {
	if o.Mixed {
		if err := o.mix(); err != nil {
			return err
		}
	}
	if o.TLS && (o.Binary == "" || o.From != "") {
		return errors.New("--tls needs --binary, and no --from; for a running cluster, give --tls-ca, --tls-cert and --tls-key")
	}
	if o.Restores && (o.Binary == "" || !o.Feed || o.Disk > 0) {
		return errors.New("--restores and --mixed need --binary and the feed, and so no --disk")
	}
	if o.Payers > 0 && (o.Binary == "" || !o.forcesApart()) {
		return errors.New("--payers needs --binary and the forced recoveries, and so no --disk or --from")
	}
	if o.Packets < 0 || o.Packets > 100 || o.Packets > 0 && (o.Binary == "" || !o.Cuts) {
		return errors.New("--packets takes 0 to 100, and needs --binary and no --no-cuts")
	}
	if o.AllPairs && o.Owners == 0 {
		return errors.New("--all-pairs needs --owners above 0")
	}
	if o.Dir != "" {
		if err := os.MkdirAll(o.Dir, 0o755); err != nil {
			return err
		}
	}
	dir, err := os.MkdirTemp(o.Dir, fmt.Sprintf("promisecheck-%d-", o.Seed))
	if err != nil {
		return err
	}
	if o.Archive < 0 && o.Binary != "" && o.Disk == 0 {
		o.Archive = 5 * nodeMemory
	}
	h := &history{began: time.Now()}
	h.logf("seed %d, from %s", o.Seed, h.began.Format(time.RFC3339Nano))
	var overBudget error
	if len(o.Cluster) > 0 {
		err = recordRunning(ctx, o, h)
	} else {
		random := rand.New(rand.NewPCG(o.Seed, 0))
		own := func(dir string, use func(*nemesis) error) error {
			c := newCluster(o, dir)
			err := withOwn(ctx, o, h, c, random, use)
			if o.Budget && o.Large == 0 {
				overBudget = errors.Join(overBudget, c.checkBudget())
			}
			return err
		}
		if o.forcesApart() {
			forced := filepath.Join(dir, "forced")
			if err = os.Mkdir(forced, 0o755); err == nil {
				err = own(forced, func(n *nemesis) error {
					return steps(func() error { return n.whilePaying(n.forceRecoveries) }, n.healed, n.verify)
				})
			}
		}
		if err == nil {
			err = own(dir, recordOwn)
		}
	}
	// Without the audit, writes of unknown fate would show as violations.
	if err == nil {
		err = errors.Join(judge(o, h), overBudget)
	}
	if err != nil {
		path := filepath.Join(dir, "history.jsonl.gz")
		return errors.Join(err, h.save(path), fmt.Errorf("the history is in %s", path))
	}
	h.logf("PASS: every checked promise held in %d calls", len(h.all())+len(h.allSpanning()))
	return os.RemoveAll(dir)
}

// record checks the limits, fills the archive, and then makes calls for as long as during runs.
func record(l *workload, during func() error) error {
	if err := steps(l.checkLimits, l.proveGzip, l.checkBursts, l.fillCrowds, l.dealTokens); err != nil {
		return err
	}
	stocked, err := l.fillArchive()
	if err == nil && l.options.Binary != "" && l.options.Archive >= 2*nodeMemory {
		err = l.proveCold(stocked)
	}
	if err != nil {
		return err
	}
	return l.withTypeScript(func() error {
		stop := background(context.Background(), l.run)
		return errors.Join(during(), stop())
	})
}

func recordRunning(ctx context.Context, o *Options, h *history) error {
	l, err := newWorkload(o, h, o.Cluster, o.IDWindow)
	if err != nil {
		return err
	}
	defer l.close()
	wait := func() error {
		until := time.Now().Add(o.Duration)
		for rest(ctx, o.Duration); ctx.Err() == nil && l.goesOn(until); {
			rest(ctx, time.Second)
		}
		return ctx.Err()
	}
	return steps(func() error { return record(l, func() error { return steps(l.openSpans, wait) }) }, l.audit)
}

// forcesApart reports whether the forced recoveries need a cluster of their own.
// From level 2, a shard that has accepted a loss no longer cancels on a plain resolve, which the record demands.
func (o *Options) forcesApart() bool { return o.Forced && o.Disk == 0 && o.From == "" }

// withOwn starts a cluster for one use.
func withOwn(ctx context.Context, o *Options, h *history, c *cluster, random *rand.Rand, use func(*nemesis) error) (err error) {
	if o.Disk > 0 {
		unmount, mountErr := c.mountDisks(o.Disk)
		defer func() { err = errors.Join(err, unmount(err != nil)) }()
		if mountErr != nil {
			return mountErr
		}
	}
	defer func() {
		kill(c.everyone()...)
		h.logf("%s", c.memoryReport())
	}()
	if o, err = c.makeCertificates(o); err != nil {
		return err
	}
	l, err := newWorkload(c.withProxies(o), h, c.addresses(), idWindow)
	if err != nil {
		return err
	}
	defer l.close()
	n := newNemesis(ctx, c, l, random)
	return n.withDatagrams(func() error {
		return steps(n.restart(1, c.everyone()...), n.healed, func() error { return use(n) })
	})
}

func recordOwn(n *nemesis) error {
	ctx, c, l, o := n.ctx, n.cluster, n.load, n.load.options
	force := n.forceRecoveries
	if o.forcesApart() {
		force = func() error { return nil }
	}
	faults := func() error {
		// The audit must find everything on the disks, so the calls end with a blackout.
		return steps(n.upgrade, l.openSpans, func() error {
			stopConsumers, err := l.startConsumers(c)
			if err != nil {
				return err
			}
			stopNeighbour, err := n.startNeighbour()
			if err != nil {
				return errors.Join(err, stopConsumers())
			}
			defer stopNeighbour()
			stopMoves, err := n.keepMoving()
			if err != nil {
				return errors.Join(err, stopConsumers())
			}
			// Those that end with the faults begin no further round while the others stop.
			faults, endFaults := context.WithCancel(ctx)
			defer endFaults()
			stopRestores, err := n.keepRestoring(faults)
			if err != nil {
				return errors.Join(err, stopMoves(), stopConsumers())
			}
			rightClocks, stopMixing := n.wrongClocks(o.nodeClockError()), n.keepMixing(faults)
			err = n.run(time.Now().Add(o.Duration))
			endFaults()
			return errors.Join(err, rightClocks(), stopMixing(), stopMoves(), stopRestores(), stopConsumers())
		},
			n.awaitSplit, n.healed, l.probeLarge, l.proveDrafts, l.demandEmptyLedgers, n.endSplits, n.blackout)
	}
	return steps(n.operator.checkCommand, force,
		func() error { return record(l, faults) }, n.healed, l.audit, l.auditFeed, n.healed, c.verify, n.checkTrail)
}

// tally counts the kinds of call and answer in a history.
func tally(calls []*call) map[string]int {
	counts, turnedAway := map[string]int{}, map[string]bool{}
	for _, c := range calls {
		counts[c.Kind+" "+c.Reply.Outcome]++
		if c.final() {
			counts["answers by "+interfaceOf(c)]++
		}
		if c.putsLarge() {
			counts["large "+c.Reply.Outcome]++
		}
		if c.bytesPut() >= drafted {
			counts["32 KiB or more "+c.Reply.Outcome]++
		}
		if len(c.Looks) > 0 && !c.Looks[0].Paged && c.Kind == readCall && len(c.Looks[0].Items) > pageSize {
			counts["scans of several pages"]++
		}
		if c.Reply.Reason == diskFull {
			counts[diskFull]++
			turnedAway[c.ID] = true
		}
		if c.Reply.Reason == diskFull && c.Kind == resolveCall {
			counts["resolve "+diskFull]++
		}
		if c.Reply.Outcome == applied && !c.Reply.Replay && turnedAway[c.ID] {
			counts["applied after "+diskFull]++
		}
		if c.Reply.Reason == overloaded || c.Reply.Reason == frozen {
			counts[c.Reply.Reason]++
		}
		if c.Kind == commitCall && slices.ContainsFunc(c.Bodies[0].Guards, guardsWideRange) {
			counts["wide guards "+c.Reply.Outcome]++
		}
		if c.Peek && c.final() {
			counts["peeks with an outcome"]++
		}
		if c.Reply.Reason == noOutcome {
			counts["peeks with none"]++
		}
		if len(c.Looks) > 0 && c.Looks[0].Count > 0 {
			counts["counts"]++
		}
		if c.Reply.Replay {
			counts[c.Kind+" replays"]++
		}
	}
	return counts
}

// judge prints what the history holds and each violation in it.
func judge(o *Options, h *history) error {
	counts := h.tallyAll()
	unfed, feedNeeds := h.tallyFeed(counts)
	var summary []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		summary = append(summary, fmt.Sprint(name, " ", counts[name]))
	}
	h.logf("%s", strings.Join(summary, ", "))

	violations := append(check(h.all()), checkSpans(h.allSpanning(), freezesIn(h.all()))...)
	violations = slices.Concat(violations, h.judged.violations, unfed)
	broken := map[string]int{}
	for _, v := range violations {
		if broken[v.Promise]++; broken[v.Promise] <= 5 {
			fmt.Printf("%.20000s\n", v) // a crowd's state would fill megabytes
		}
	}
	if len(violations) > 0 {
		return fmt.Errorf("%d violations: %s", len(violations), show(broken))
	}
	needs := slices.Concat(workerNeeds(o), neighbourNeeds(o), restoreNeeds(o), mixedNeeds(o), paymentNeeds(o), feedNeeds)
	if o.Moves && o.Binary != "" {
		needs = append(needs, viaBackup)
	}
	for _, needed := range needs {
		if counts[needed] == 0 {
			return fmt.Errorf("the run proves too little: it has no %s", needed)
		}
	}
	return nil
}
