package chain

import (
	"math"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// retryTicks is the pause after every source has been tried in vain.
const retryTicks = 4

// promptTicks is how long a batch may take before another source is tried.
const promptTicks = 2

// shortHistory is how many entries a joiner with no copy would rather replay than have a source flush for a snapshot.
const shortHistory = 1 << 14

// filler closes the gaps of a joiner or an assembler, oldest first. It tries
// each source's log, and then a snapshot from each source that lacked the
// entry. A source that cannot be reached is no reason for a snapshot.
type filler struct {
	// sources starts with the one that is likely to help soonest.
	sources []cluster.Peer
	// waited counts the ticks of the present read, and delays has those of each source's last, beyond promptTicks.
	waited  int
	delays  []int
	tried   int
	lacking []cluster.Peer
	read    logRead
	// tickets are those of the last two batches. The older must be synced before
	// another is fetched, which keeps the log's queue short.
	tickets [2]Ticket
	pause   int
	// stuck is set from a pass that found nothing until the next progress, or the next snapshot, which shows none for long.
	stuck bool
	// beyond is set while read is for entries after the snapshot, and asked counts the sources that lacked those.
	beyond bool
	asked  int
	// early is set by FillEarly, and copied once a snapshot is installed.
	early, copied bool
}

func (f *filler) startPass() { f.tried, f.lacking = 0, nil }

// noteDelay is told of each read from the source that is being tried.
func (f *filler) noteDelay(ticks int) {
	if f.delays == nil {
		f.delays = make([]int, len(f.sources))
	}
	f.delays[f.tried] = ticks
}

// helped puts the quickest source first. One that is slow to send has a queue, in which its chains' calls wait too.
func (f *filler) helped() {
	f.noteDelay(max(f.waited-promptTicks, 0))
	best := slices.Index(f.delays, slices.Min(f.delays))
	f.sources[0], f.sources[best] = f.sources[best], f.sources[0]
	f.delays[0], f.delays[best] = f.delays[best], f.delays[0]
	f.startPass()
	f.stuck = false
}

type snapshotState int

const (
	noSnapshot snapshotState = iota
	copying
	staged
	installing
)

// snapshot outlives epochs, since a committed state is on every later history. It also
// outlives the replica's place in the chain, which a short stall is enough to lose.
type snapshot struct {
	state snapshotState
	job   JobID
	// begun is the commit point when it was asked for, and at its position once it is staged.
	begun cluster.Seq
	at    cluster.Position
}

// fillTarget is the entry up to which the replica should have no gap.
func (r *Replica) fillTarget() cluster.Seq { return max(r.commit, r.seal.end) }

// LeavesGapOpen reports whether the replica is a stand-in that only logs.
func (r *Replica) LeavesGapOpen() bool { return r.role == cluster.StandIn && !r.fill.early }

// FillEarly has a stand-in copy a snapshot and close its gap. That ends with the epoch, or once all sources have failed.
func (r *Replica) FillEarly() { r.fill.early = true }

func (r *Replica) fillGaps() {
	if r.snapshot.state == installing {
		return
	}
	gap, found := r.log.held.firstGap(r.fillTarget())
	needy := found || r.damaged
	// A joiner waits for the opening, so as not to compete with it for the disk.
	active := r.seal.assembling || r.isMember() && r.role != cluster.Full && r.isOpen()
	switch {
	case !needy || r.alarm != "":
		r.discardSnapshot()
	case !active:
	case r.snapshot.state == staged:
		r.judgeSnapshot(gap)
	case r.LeavesGapOpen() || r.fill.read.job != 0 || r.fill.pause > 0 || r.fill.tickets[0] > r.log.synced:
	case r.snapshot.state == noSnapshot:
		r.tryNextSource(gap)
	default:
		r.fillBeyondSnapshot()
	}
}

// fillBeyondSnapshot fetches what the replica has missed since its copy began. The
// sources' logs may no longer have that when the copy ends, and it would then need another.
func (r *Replica) fillBeyondSnapshot() {
	f := &r.fill
	if gap, found := r.log.held.gapAfter(r.snapshot.begun, r.fillTarget()); found && len(f.sources) > 0 {
		f.beyond = true
		r.startRead(&f.read, f.sources[f.asked%len(f.sources)], gap)
	}
}

func (r *Replica) tryNextSource(gap cluster.Span) {
	f := &r.fill
	if r.damaged || f.early && !f.copied {
		// No log can mend a database, and a stand-in has room only for the outcome of the history.
		f.lacking, f.tried = append(f.lacking, f.sources[f.tried:]...), len(f.sources)
	}
	switch {
	case f.tried < len(f.sources):
		f.beyond, f.waited = false, 0
		r.startRead(&f.read, f.sources[f.tried], gap)
	case len(f.lacking) > 0:
		r.snapshot = snapshot{state: copying, job: r.newJob(), begun: r.commit}
		r.host.FetchSnapshot(r.snapshot.job, f.lacking[0])
		f.lacking, f.stuck = f.lacking[1:], false
		r.snapshotsTried++
	default:
		f.startPass()
		f.pause, f.stuck, f.early = retryTicks, true, false
	}
}

// prefersSnapshot reports whether a log that is offered from first on counts as lacking. A snapshot
// has only the outcome of a whole history, and none of it has to be applied again.
func (r *Replica) prefersSnapshot(first cluster.Seq) bool {
	return first == 1 && r.commit > shortHistory && !r.seal.assembling && !r.fill.beyond && r.snapshotsTried < len(r.fill.sources)
}

func (r *Replica) gapFetched(entries []cluster.Entry, err error) {
	f := &r.fill
	entries, err = r.leadingIntact(f.read.source, entries, err)
	entries = r.finishRead(&f.read, entries, err)
	if len(entries) == 0 && f.beyond {
		f.asked, f.pause = f.asked+1, retryTicks
		return
	}
	if len(entries) == 0 || r.prefersSnapshot(entries[0].Seq) {
		if err == nil {
			f.lacking = append(f.lacking, f.sources[f.tried])
		}
		f.noteDelay(math.MaxInt)
		f.tried++
		return
	}
	f.tickets[0] = f.tickets[1]
	for _, e := range entries {
		if r.log.held.runEnd(e.Seq-1) < e.Seq {
			f.tickets[1] = r.log.append(r.host, e, r.commit)
		}
	}
	if r.extend(); !f.beyond {
		f.helped()
	}
}

// SnapshotFetched answers Host.FetchSnapshot. The staged copy has every entry up to at.
func (r *Replica) SnapshotFetched(job JobID, at cluster.Position, err error) {
	switch {
	case r.snapshot.state != copying || job != r.snapshot.job:
	case err != nil:
		r.discardSnapshot()
	default:
		r.snapshot = snapshot{state: staged, at: at}
	}
}

// LeastSnapshot is a position from which on a snapshot helps and sets nothing back. Host.FetchSnapshot may call it.
func (r *Replica) LeastSnapshot() cluster.Seq {
	least := max(r.applied.Seq, r.lost, 1)
	if gap, found := r.log.held.firstGap(r.fillTarget()); found && !r.damaged {
		return max(least, gap.First)
	}
	return least
}

// judgeSnapshot installs the staged snapshot if it helps and sets nothing back.
func (r *Replica) judgeSnapshot(gap cluster.Span) {
	at := r.snapshot.at
	if at.Epoch > r.config.Epoch || !r.log.historySynced() {
		// The source is ahead in epochs, or invariant 2 does not allow it yet.
		return
	}
	onTable := at == cluster.Position{} || r.log.history.Table.Has(at)
	if !onTable || at.Seq < r.applied.Seq || !r.damaged && at.Seq < gap.First || !r.mendedBy(at) {
		r.discardSnapshot()
		r.fillGaps()
		return
	}
	r.snapshot.state, r.replay = installing, replay{}
	r.host.InstallSnapshot()
}

// SnapshotInstalled answers Host.InstallSnapshot. The replica stays damaged
// only if its log has lost later entries meanwhile.
func (r *Replica) SnapshotInstalled() (damaged bool) {
	at := r.snapshot.at
	r.snapshot, r.applied, r.damaged = snapshot{}, at, !r.mendedBy(at)
	r.log.markAbsorbed(at)
	r.commit = max(r.commit, at.Seq)
	r.extend()
	r.fill.startPass()
	r.fill.read, r.fill.stuck, r.fill.copied = logRead{}, false, true
	return r.damaged
}

func (r *Replica) discardSnapshot() {
	if r.snapshot.state != noSnapshot {
		r.snapshot = snapshot{}
		r.host.DiscardSnapshot()
	}
}

// gapless reports whether a sound database and the synced log reach seq between them.
func (r *Replica) gapless(seq cluster.Seq) bool {
	return !r.damaged && r.snapshot.state != installing && r.log.historySynced() && r.log.durable.runEnd(0) >= seq
}

// gapAfter is firstGap for the numbers above after.
func (s spans) gapAfter(after, limit cluster.Seq) (cluster.Span, bool) {
	s = slices.Clone(s)
	s.add(cluster.Span{First: 1, Last: after})
	return s.firstGap(limit)
}
