package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// patience is how long the cluster has to recover once the faults stop.
const patience = 60 * time.Second

// settle ends the faults, and then requires that the cluster recovers by
// itself, answers every call, and falls silent.
func (w *world) settle() {
	w.logf("the faults stop")
	w.nemesis.active, w.loss, w.lateness, w.doubling, w.hiccups = false, 0, 0, 0, 0
	w.service.elect()
	for _, n := range w.nodes {
		w.start(n)
	}
	// By then every destroyed machine has its successor.
	w.after(patience/4, w.operator.retireRacks)
	deadline := w.now + patience
	for probedAt := time.Duration(0); ; {
		// The service may yet move a replica, which starts the checks afresh.
		err := cmp.Or(w.operator.finishUpgrade(), w.unsettled())
		if err == nil {
			// A machine with an older program may be added during the probe, and is no use until it has been restarted.
			err = cmp.Or(w.probe(), w.operator.finishUpgrade())
		}
		if errors.Is(err, errNotSilent) {
			probedAt = w.now
		}
		// The entries that break the silence also leave a member behind while they are on their way.
		onlyBusy := errors.Is(err, errNotSilent) || errors.Is(err, errBehind) && w.now-probedAt < aftermath
		if onlyBusy && w.now > deadline && w.fallsSilent() {
			err = w.atRest()
		}
		if err == nil {
			return
		}
		if w.now > deadline && w.disaster.beyondRebuild() {
			return
		}
		if w.now > deadline {
			w.failf("not settled %v after the faults stopped: %v", patience, err)
		}
		w.moves.openLostRanges()
		w.moves.discardForfeits()
		w.runFor(2 * tick)
	}
}

var (
	errNotWhole  = errors.New("the chain is not whole")
	errNotSilent = errors.New("idle chains send messages")
	errBehind    = errors.New("a member is behind")
	errWaiting   = errors.New("a call is still waiting")
	errPending   = errors.New("a hold or a decision is left over")
	errMoving    = errors.New("a move, an erasure or a survey is under way")
	errLeftOver  = errors.New("a copy or snapshot is left over")
)

// unsettled returns a reason why the cluster is not yet at rest, or nil.
func (w *world) unsettled() error {
	// A rebuild forgets the shards that no node has heard of.
	if first := w.service.state.Shard(0); w.moveGap > 0 && first.Config.Count == 0 {
		for _, s := range w.shards[:w.cluster.Shards] {
			w.operator.thaw(s)
		}
		w.moves.addShards()
		return errors.New("the shards have not been added")
	}
	for _, s := range w.shards {
		if !w.whole(s) || len(s.config.Members) != w.cluster.Replicas {
			return &shardError{w, s, errNotWhole}
		}
		for _, m := range s.config.Members {
			p := w.process(m.Peer)
			if p == nil || p.leaving {
				return &shardError{w, s, errNotWhole}
			}
			if r := p.replica(s.id); r == nil || r.chain.Progress().Epoch != s.config.Epoch || r.applied.Seq < s.committed() {
				return &shardError{w, s, errBehind}
			}
		}
	}
	for _, n := range w.nodes {
		if n.destroyed {
			continue
		}
		if err := n.latest.forgottenFile(); err != nil {
			return err
		}
		for _, r := range n.latest.places {
			stray := n.disk.copyOf(r.shard) != nil && r.shard.config.Index(r.peer) < 0
			if stray || r.snapshotJob != 0 || slices.Contains(n.disk.disowned, r.shard) {
				return &shardError{w, r.shard, fmt.Errorf("%w at %v", errLeftOver, r.peer)}
			}
			if r.unanswered > 0 {
				return &shardError{w, r.shard, errWaiting}
			}
		}
	}
	if w.operator.reopen() {
		return errors.New("a partition is closed")
	}
	if err := w.moves.unsettledMove(); err != nil {
		return err
	}
	return w.unsettledCommit()
}

// shardError describes a shard only if it is asked to, since most reasons are never shown.
type shardError struct {
	*world
	shard *shard
	cause error
}

func (e *shardError) Unwrap() error { return e.cause }

func (e *shardError) Error() string {
	text := fmt.Sprintf("%v: %s", e.cause, describeConfig(e.shard.config))
	if l := e.service.leader; l != nil {
		text += fmt.Sprintf("; the service says %+v", l.planner.Status.Explain(e.shard.id))
	}
	return text
}

// probeCalls writes to each shard and reads it at each member. It also reports whether the nodes were silent after that.
func (w *world) probeCalls() (silent bool, _ error) {
	type expected struct {
		write requestID
		reads int
		epoch cluster.Epoch
	}
	var wanted []expected
	for _, s := range w.shards {
		w.operator.thaw(s)
		if owned := w.ownedIn(s, s.newest()); int(s.id) >= w.cluster.Shards && len(owned) > 0 {
			s.partitions = owned[:1]
		}
		want := expected{s.newRequest(), s.readsAnswered + len(s.config.Members), s.config.Epoch}
		w.application.sendWrite(s, w.byName[s.config.Members[0].Node], want.write)
		for _, m := range s.config.Members {
			w.application.sendRead(s, w.byName[m.Node])
		}
		wanted = append(wanted, want)
	}
	w.runFor(3 * tick)
	sent := w.counts[Messages]
	w.runFor(3 * tick)
	for i, s := range w.shards {
		// An added shard may own no partition.
		if (i < w.cluster.Shards || len(w.ownedIn(s, s.newest())) > 0) && (s.lastWrite != wanted[i].write || s.readsAnswered < wanted[i].reads) || s.config.Epoch != wanted[i].epoch {
			return false, &shardError{w, s, errors.New("a write or a read went unanswered")}
		}
	}
	return w.counts[Messages] == sent, nil
}

// probe is probeCalls, after which nothing may be left to do.
func (w *world) probe() error {
	if silent, err := w.probeCalls(); err != nil {
		return err
	} else if !silent {
		return errNotSilent
	}
	return w.atRest()
}

// aftermath is for how long a write may bring further entries about.
const aftermath = 5 * time.Second

// fallsSilent reports whether messages stop once the probes have. After a write, a head moves its feed's floors at
// a moment of its own in each second, and many shards leave no probe a silence between those entries.
func (w *world) fallsSilent() bool {
	w.runFor(aftermath)
	sent := w.counts[Messages]
	w.runFor(aftermath)
	return w.counts[Messages] == sent
}

func (w *world) atRest() error {
	// A freeze that was on its way may commit behind the probe's write.
	if slices.ContainsFunc(w.shards, w.operator.thaw) {
		return errors.New("a shard is frozen")
	}
	for _, n := range w.running() {
		if p := n.latest; len(p.jobs) > 0 || p.callsInProgress != 0 {
			return fmt.Errorf("the idle %v has %d jobs, and counts %d calls in progress", p.peer, len(p.jobs), p.callsInProgress)
		}
	}
	return w.unsettled()
}
