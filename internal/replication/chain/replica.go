// Package chain is the replication protocol for one replica of one shard. It
// is a pure state machine: events come in as method calls, effects go out
// through a Host, and nothing in it reads a clock or starts a goroutine. A
// Replica is not safe for concurrent use.
//
// An entry is held once it is in the log or the database, durable once that is
// synced, committed once every member of an open epoch has it durably, applied
// once the database has taken it, and absorbed once the database has flushed it.
//
// Invariants:
//  1. absorbed <= applied <= commit <= last, and every entry after commit up to
//     last is held. So a gap only ever lies among committed entries.
//  2. Every logged entry is on the epoch table, and the database never gets an
//     entry before a table that covers it is durable.
//  3. A full member has no gap.
//  4. A mark says that this member and all before it durably hold every entry
//     from their commit points up to the mark, in this epoch's history.
//  5. Any message may be lost, late or doubled. Ticks only repeat what was sent.
package chain

import "example.com/catena/internal/base/protocol/cluster"

// Limits bound a replica's memory and messages. Sizes are in bytes, and a
// single entry may exceed any of them.
type Limits struct {
	// Message bounds the entries in one message.
	Message int
	// InFlight bounds what the successor has been sent and has not yet synced.
	InFlight int
	// Backlog bounds the committed entries that wait in memory for the database.
	Backlog int
	// ReadAhead is how much is read back from the log before the database wants it.
	ReadAhead int
	// Epochs is how many epochs the table keeps at least. A node that has missed
	// more than these may need a snapshot.
	Epochs int
}

// Replica is one node's part in one shard's chain.
type Replica struct {
	shard cluster.ShardID
	self  cluster.Peer
	host  Host
	// limits are the most that the replica was given, lowered by LimitBacklog.
	limits, most Limits

	log     ledger
	applied cluster.Position
	commit  cluster.Seq
	last    cluster.Seq
	// recent holds the payloads of the newest entries. It is empty or ends at last.
	recent   window
	replay   replay
	snapshot snapshot
	reads    reads
	// snapshotsTried outlives epochs, so that a log serves where no snapshot can be had, however often they change.
	snapshotsTried int

	// config is nil until the first Configure.
	config *cluster.Config
	epochState

	// lost is the last entry that the log has lost, among those that a mark may have covered.
	lost cluster.Seq
	// had is Disk.Floor, as far as that is on the table.
	had cluster.Seq
	// proven is Disk.Proven. It is only evidence for a recovery, since the entries up to it may not be held.
	proven cluster.Position

	damaged bool
	// alarm says why the replica stays out, and kept is the committed entry that it would have dropped.
	alarm      string
	kept       cluster.Position
	erased     bool
	reported   *cluster.Report
	lastJob    JobID
	comparison comparison
	// out is reused for every message sent.
	out Message
}

// UsualLimits are those of a node.
var UsualLimits = Limits{Message: 1 << 20, InFlight: 16 << 20, Backlog: 4 << 20, ReadAhead: 2 << 20, Epochs: 128}

// LimitBacklog lowers Limits.Backlog and Limits.ReadAhead to the replica's share of its node's memory, which changes with the number of replicas.
func (r *Replica) LimitBacklog(share int) {
	r.limits.Backlog, r.limits.ReadAhead = min(share, r.most.Backlog), min(share, r.most.ReadAhead)
}

// New starts a replica from what the node has on disk. It is a member of
// nothing until Configure says so.
// With tiny limits, a short run reaches the paths that otherwise take gigabytes.
func New(shard cluster.ShardID, self cluster.Peer, disk Disk, host Host, limits Limits) *Replica {
	r := &Replica{
		shard: shard, self: self, host: host, limits: limits, most: limits,
		log: newLedger(disk), applied: disk.Database, commit: disk.Database.Seq, damaged: disk.Damaged, had: disk.Floor,
		proven: cluster.Position{Epoch: disk.History.Table.Owner(disk.Proven), Seq: disk.Proven},
	}
	r.extend()
	return r
}

// Receive handles a message. It keeps the payloads, and nothing else of m.
func (r *Replica) Receive(from cluster.Peer, m *Message) {
	if r.config == nil || m.Epoch != r.config.Epoch || r.receiveAboutErasure(from, m) || r.receiveAboutComparison(from, m) || !r.isMember() {
		return
	}
	sender := r.config.Index(from)
	if sender < 0 || sender == r.index {
		return
	}
	switch {
	case m.Kind == KindEntries && sender == r.index-1:
		r.receiveEntries(m)
	case m.Kind == KindQuery:
		r.receiveQuery(sender, m)
	case !r.hasTable():
		// The other kinds speak of sequence numbers, which mean nothing yet.
	case m.Kind == KindResend && sender == r.index+1:
		r.receiveResend(m)
	case m.Kind == KindReceipt && sender == r.index+1:
		r.receiveReceipt(m)
	case m.Kind == KindReturn && r.isTail() && sender == len(r.members)-1:
		r.returned.raise(m)
	case m.Kind == KindAck:
		r.receiveAck(sender, m)
	}
}

// Synced says that every log write up to t is durable.
func (r *Replica) Synced(t Ticket) { r.log.markSynced(t) }

// Absorbed says that the database has durably flushed everything up to p.
func (r *Replica) Absorbed(p cluster.Position) { r.log.markAbsorbed(p) }

// Fetched answers Host.Fetch. No entries and no error mean that the source's
// log lacks the span's first entry.
func (r *Replica) Fetched(job JobID, entries []cluster.Entry, err error) {
	switch job {
	case r.replay.read.job:
		r.replayFetched(entries, err)
	case r.down.read.job:
		r.resendFetched(entries, err)
	case r.fill.read.job:
		r.gapFetched(entries, err)
	}
}

// Damaged says that the database is corrupt or has diverged. The replica goes
// on logging, but applies and serves nothing until it has installed a snapshot.
func (r *Replica) Damaged() {
	r.damaged, r.caughtUp = true, false
	r.replay = replay{}
}

// LinkReset says that messages to or from peer may have been lost.
func (r *Replica) LinkReset(peer cluster.Peer) {
	if !r.isMember() {
		return
	}
	other := r.config.Index(peer)
	if other < 0 {
		return
	}
	if other == r.index-1 {
		r.up.asked, r.up.lacking = false, true
	}
	if r.isTail() {
		r.members[other].ackDue = true
	}
	r.repeatWrites()
	r.repeatQueries()
}

// Tick is the passing of time, about 50 ms. Whatever has waited for a whole
// tick is asked for again.
func (r *Replica) Tick() {
	r.replay.read.failed, r.down.read.failed = false, false
	r.fill.pause, r.fill.waited = max(r.fill.pause-1, 0), r.fill.waited+1
	r.erasure.pause = max(r.erasure.pause-1, 0)
	if !r.isMember() {
		return
	}
	if r.mayCommit {
		r.openedTicks++
	}
	r.showCommit()
	r.up.asked = false
	waiting := !r.isOpen() || r.commit < r.last
	if r.writeWatch.stalled(waiting, uint64(r.commit)) {
		r.repeatWrites()
	}
	if c := &r.confirmations; r.readWatch.stalled(c.agreed.number < c.asked, uint64(c.agreed.number)) {
		r.repeatQueries()
	}
}

// Flush acts on the events and proposals since the last call.
func (r *Replica) Flush() {
	if r.erased {
		return
	}
	if r.followErasure(); r.erased {
		return
	}
	r.fillGaps()
	r.apply()
	if r.isMember() {
		if r.advanceMark() {
			r.apply()
		}
		r.advanceReads()
		r.sendDown()
		r.sendUp()
		r.sendReturn()
		r.sendAcksAndQueries()
	}
	r.releasePayloads()
	r.report()
}

// IsHead reports whether this replica is the working head of the current
// configuration, open or not.
func (r *Replica) IsHead() bool { return r.Serving() && r.index == 0 }

// Leading reports whether Propose may be called: this is the head, and it has
// applied the epoch's opening entry and so every entry that it inherited.
func (r *Replica) Leading() bool { return r.IsHead() && r.applied.Seq >= r.opening }

// TowardsTail returns the next full member in this epoch, which is the replica itself at the tail. It reports false unless it is one too.
func (r *Replica) TowardsTail(epoch cluster.Epoch) (_ cluster.Peer, full bool) {
	if r.role != cluster.Full || epoch != r.config.Epoch {
		return cluster.Peer{}, false
	}
	return r.config.Members[min(r.index+1, r.tail)].Peer, true
}

// Next is the position that Propose would give an entry, on a replica that is Leading.
func (r *Replica) Next() cluster.Position {
	return cluster.Position{Epoch: r.config.Epoch, Seq: r.last + 1}
}

// Propose logs an entry and keeps its payload. The entry has taken effect once
// Host.Apply accepts one at the same position. It panics unless Leading.
func (r *Replica) Propose(payload []byte) cluster.Position {
	if !r.Leading() {
		panic("chain: Propose on a replica that is not leading")
	}
	at := r.Next()
	r.appendNext(cluster.Entry{Position: at, Payload: payload}.Summed())
	return at
}

// Uncommitted measures the head's entries that are not yet applied. The caller
// of Propose must bound them, since every member keeps them in memory.
func (r *Replica) Uncommitted() (entries, bytes int) {
	return int(r.last - r.applied.Seq), r.recent.bytes() - r.recent.bytesThrough(r.applied.Seq)
}

// Keeps reports whether the replica has the payload of an entry with this number
// that it was sent or has proposed. It never takes one back that it has let go.
func (r *Replica) Keeps(seq cluster.Seq) bool { return r.recent.get(seq) != nil }

// Progress is a replica's state, for people to read.
type Progress struct {
	// Role is empty if the replica is not a member.
	Role    cluster.Role
	Epoch   cluster.Epoch
	Commit  cluster.Seq
	Applied cluster.Seq
	// Missing counts the entries in the replica's gaps.
	Missing uint64
	// Copying is set while a snapshot is being copied or installed.
	Copying bool
	Damaged bool
}

// Progress says how far the replica has come.
func (r *Replica) Progress() Progress {
	return Progress{
		Role: r.role, Epoch: r.epoch(), Commit: r.commit, Applied: r.applied.Seq,
		Missing: r.log.held.missing(r.fillTarget()), Copying: r.snapshot.state != noSnapshot, Damaged: r.damaged,
	}
}

func (r *Replica) newJob() JobID {
	r.lastJob++
	return r.lastJob
}

// message returns the shared outgoing message, blank but for its kind and epoch.
func (r *Replica) message(kind Kind) *Message {
	r.out = Message{Kind: kind, Epoch: r.config.Epoch, Payloads: r.out.Payloads[:0], Sums: r.out.Sums[:0]}
	return &r.out
}

func (r *Replica) send(member int, m *Message) {
	r.host.Send(r.config.Members[member].Peer, m)
	clear(m.Payloads)
}

// watch notices a wait that makes no progress from one tick to the next.
type watch struct {
	waiting  bool
	progress uint64
}

func (w *watch) stalled(waiting bool, progress uint64) bool {
	before := *w
	*w = watch{waiting, progress}
	return waiting && before == *w
}
