package chain

import (
	"fmt"
	"math"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

const endless = cluster.Seq(math.MaxUint64)

// epochState is all that a replica forgets when the epoch changes.
type epochState struct {
	// role is empty if the replica takes no part in the chain.
	role        cluster.Role
	index, tail int
	members     []member
	// opening is the opening entry's number, or zero until the table has come.
	opening cluster.Seq
	// mayCommit is set once the service has recorded the epoch as open.
	mayCommit bool
	// openedTicks counts the ticks since then.
	openedTicks int
	// shown is the commit point that the head reports, and showAt the first of openedTicks at which that may change.
	shown  cluster.Position
	showAt int

	up   upstream
	down downstream
	// own is this member's mark, and returned the last joiner's, kept by the tail.
	own, returned mark
	// returnSent is the last mark that the last joiner handed back.
	returnSent cluster.Seq
	returnDue  bool
	// ackSent is the last commit point that the tail acknowledged.
	ackSent cluster.Seq
	// floor is an entry that every member's database has absorbed.
	floor cluster.Seq

	confirmations         confirmations
	writeWatch, readWatch watch

	fill     filler
	caughtUp bool
	seal     seal
	erasure  erasure
}

// member is what is owed to, and awaited from, another member.
type member struct {
	// round is the highest read round that it has asked this replica to confirm,
	// and confirmed the highest of this replica's that it has confirmed.
	round, confirmed ReadRound
	ackDue, queryDue bool
}

func (e *epochState) isMember() bool { return e.role != "" }
func (e *epochState) isTail() bool   { return e.index == e.tail }
func (e *epochState) isLast() bool   { return e.index == len(e.members)-1 }
func (e *epochState) hasTable() bool { return e.opening != 0 }

// isOpen reports whether the opening entry is known to be committed.
func (r *Replica) isOpen() bool { return r.hasTable() && r.commit >= r.opening }

func (r *Replica) epoch() cluster.Epoch {
	if r.config == nil {
		return 0
	}
	return r.config.Epoch
}

// Issuer names a replica that is Leading, for the versions that it issues.
func (r *Replica) Issuer() cluster.Issuer { return r.config.Issuer() }

// LostIn is as in cluster.Config, for a replica that is Leading.
func (r *Replica) LostIn() cluster.Era { return r.config.LostIn }

// Configure gives the replica the newest configuration of its shard, which it
// keeps. One from an epoch before any that the replica has seen is ignored.
func (r *Replica) Configure(c *cluster.Config) {
	if c.Epoch < max(r.epoch(), r.log.history.Promised) {
		return
	}
	if r.config == nil || c.Epoch > r.config.Epoch {
		r.enterEpoch(c)
	}
	r.config = c
	r.mayCommit = r.mayCommit || c.Open
	if c.Asks(r.self.Node) {
		r.takeSeal()
	}
	if c.Recovery != nil {
		r.followAssembly(c.Recovery.Assembly)
	}
}

func (r *Replica) enterEpoch(c *cluster.Config) {
	// A floor speaks for one epoch's members, so it covers the full members of
	// the very next epoch and of no other.
	var floor cluster.Seq
	if c.Epoch == r.epoch()+1 {
		floor = r.floor
	}
	r.config, r.epochState = c, epochState{}
	if c.Recovery != nil || c.Asks(r.self.Node) {
		// A recovery may return to this copy's history, also one whose seal was missed. The service has recorded
		// the alarm or will judge the copy, and any other table raises it again.
		r.alarm, r.kept = "", cluster.Position{}
	}
	index, full := c.Index(r.self), c.FullMembers()
	if index < 0 || len(full) == 0 || r.alarm != "" {
		return
	}
	r.role, r.index, r.tail = c.Members[index].Role, index, len(full)-1
	r.members = make([]member, len(c.Members))
	if r.role != cluster.Full {
		// The tail comes first, since the head has the most to do.
		for _, m := range slices.Backward(full) {
			r.fill.sources = append(r.fill.sources, m.Peer)
		}
	}
	if index == 0 {
		r.becomeHead(floor)
		return
	}
	// The predecessor may have sent the table before this epoch was known here.
	r.up.lacking = true
}

func (r *Replica) becomeHead(floor cluster.Seq) {
	opening := cluster.Position{Epoch: r.config.Epoch, Seq: r.pledged() + 1}
	if r.joinHistory(r.log.history.Table.Trim(floor, r.limits.Epochs).Branch(opening)) {
		r.up.mark = mark{durable: endless, floor: endless}
		if r.last+1 != opening.Seq {
			r.recent.Reset()
		}
		r.appendNext(cluster.Entry{Position: opening})
	}
}

// joinHistory takes the current epoch's table, and offers it to the successor.
func (r *Replica) joinHistory(table cluster.EpochTable) bool {
	if !r.adoptTable(table) {
		return false
	}
	r.opening = table[len(table)-1].Seq
	r.restartDownstream()
	return true
}

// adoptTable stores table and drops the entries that are not on it. If one of
// those is known to be committed, it changes nothing and raises the alarm.
func (r *Replica) adoptTable(table cluster.EpochTable) bool {
	for _, known := range [...]cluster.Position{r.applied, r.position(r.commit)} {
		if known.Epoch != 0 && known.Seq >= table.Start() && !table.Has(known) {
			r.alarm = fmt.Sprintf("epoch %d would drop the committed entry %v", r.config.Epoch, known)
			r.role, r.kept = "", known
			return false
		}
	}
	fork := r.log.history.Table.Fork(table)
	r.log.saveHistory(r.host, cluster.History{Promised: r.config.Epoch, Table: table})
	r.replay = replay{}
	r.lost, r.had = min(r.lost, fork-1), min(r.had, fork-1)
	r.recent.dropFrom(fork)
	r.recent.dropThrough(table.Start() - 1)
	kept := min(r.last, fork-1)
	if r.last = r.log.held.runEnd(r.commit); r.last != kept {
		r.recent.Reset()
	}
	return true
}

// position names a held or committed entry.
func (r *Replica) position(seq cluster.Seq) cluster.Position {
	if seq == r.applied.Seq {
		return r.applied
	}
	return cluster.Position{Epoch: r.log.history.Table.Owner(seq), Seq: seq}
}
