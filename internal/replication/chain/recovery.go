package chain

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// unopenedTicks is how long the tail may need to hear that its epoch is open.
const unopenedTicks = 10

// showTicks is how often a busy head reports its commit point.
const showTicks = 20

// seal is a replica's part in a recovery.
type seal struct {
	taken bool
	// holdings is nil until the seal is durable.
	holdings *cluster.Holdings
	// assembling is set at the assembler, which must have no gap up to end.
	assembling bool
	end        cluster.Seq
	// asideJob is zero until the replica begins to set entries aside.
	asideJob JobID
	setAside bool
}

// takeSeal promises to refuse lower epochs, so that the holdings stay as they are reported.
func (r *Replica) takeSeal() {
	if !r.seal.taken {
		r.seal.taken = true
		r.log.saveHistory(r.host, cluster.History{Promised: r.config.Epoch, Table: r.log.history.Table})
	}
}

func (r *Replica) followAssembly(order *cluster.Assembly) {
	if order == nil || order.Assembler != r.self || r.seal.assembling || r.alarm != "" {
		return
	}
	if !r.adoptTable(order.History(r.config.Epoch)) {
		return
	}
	r.seal.taken, r.seal.assembling, r.seal.end = true, true, order.End.Seq
	r.fill.sources = slices.DeleteFunc(slices.Clone(order.Sources), func(p cluster.Peer) bool { return p == r.self })
}

// holdings is only right once the seal, and so every entry before it, is synced.
func (r *Replica) holdings() *cluster.Holdings {
	logged := slices.Clone(r.log.durable)
	logged.remove(cluster.Span{First: 1, Last: r.log.absorbed.Seq})
	h := &cluster.Holdings{Table: r.log.history.Table, Log: logged, Last: r.log.absorbed, Committed: r.applied}
	if committed := r.position(r.commit); committed.Compare(h.Committed) > 0 {
		h.Committed = committed
	}
	if h.Table.Has(r.proven) && r.proven.Compare(h.Committed) > 0 {
		h.Committed = r.proven
	}
	last := logged.highest()
	if r.damaged {
		// What the damage has taken still shows how far the history went.
		last = max(last, r.had, r.lost)
	} else {
		h.Database = r.log.absorbed
	}
	if at := r.position(last); at.Compare(h.Last) > 0 {
		h.Last = at
	}
	return h
}

// showCommit lets the service know how far the chain has come, so that it can tell if all members return on older copies of their folders.
func (r *Replica) showCommit() {
	if r.index != 0 || !r.isOpen() || r.openedTicks < r.showAt {
		return
	}
	if at := r.position(r.commit); r.commit > r.opening && at != r.shown {
		r.shown, r.showAt = at, r.openedTicks+showTicks
	}
}

// report tells the service of any change in what it should know.
func (r *Replica) report() {
	if r.seal.taken && r.seal.holdings == nil && r.log.historySynced() && r.snapshot.state != installing {
		r.seal.holdings = r.holdings()
	}
	r.followAside()
	// A joiner that is still replaying would hold back its mark once promoted. One
	// that has applied nothing may have no database yet, and could not serve.
	if !r.caughtUp && r.isMember() && r.role != cluster.Full {
		r.caughtUp = r.isOpen() && r.gapless(r.commit) && !r.behind() && r.applied.Seq > 0
	}
	assembled := r.assembled()
	now := cluster.Report{
		Shard: r.shard, Epoch: r.epoch(), WantOpen: r.wantsOpen(), CaughtUp: r.caughtUp, Committed: r.shown,
		Holdings: r.seal.holdings, Assembled: assembled, AssemblyStuck: r.seal.assembling && !assembled && r.fill.stuck,
		Unopened: r.isMember() && !r.isOpen() && r.openedTicks > unopenedTicks,
		Damaged:  r.damaged, Alarm: r.alarm, Kept: r.kept, Taken: r.log.history.Table.Newest(), SetAside: r.seal.setAside,
	}
	if r.isMember() {
		// The table is on its way, and is worth no report of its own.
		now.Taken = now.Epoch
	}
	if r.reported == nil || *r.reported != now {
		r.reported = new(now)
		r.host.Report(now)
	}
}

func (r *Replica) assembled() bool { return r.seal.assembling && r.gapless(r.seal.end) }
