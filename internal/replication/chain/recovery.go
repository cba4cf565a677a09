package chain

import (
	"slices"

	"example.com/catena/internal/base/cluster"
)

// seal is a replica's part in a recovery.
type seal struct {
	taken bool
	// holdings is nil until the seal is durable.
	holdings *cluster.Holdings
	// assembling is set at the assembler, which must have no gap up to end.
	assembling bool
	end        cluster.Seq
}

func (r *Replica) followRecovery(recovery *cluster.Recovery) {
	if !r.seal.taken && slices.Contains(recovery.Asked, r.self.Node) {
		r.seal.taken = true
		r.log.saveHistory(r.host, cluster.History{Promised: r.config.Epoch, Table: r.log.history.Table})
	}
	order := recovery.Assembly
	if order == nil || order.Assembler != r.self || r.seal.assembling || r.alarm != "" {
		return
	}
	// The seal's number owns what follows the end of history. It never has an
	// entry, so whatever the assembler holds beyond the end is dropped.
	if !r.adoptTable(order.Table.Branch(cluster.Position{Epoch: r.config.Epoch, Seq: order.End.Seq + 1})) {
		return
	}
	r.seal.taken, r.seal.assembling, r.seal.end = true, true, order.End.Seq
	r.fill.sources = slices.DeleteFunc(slices.Clone(order.Sources), func(p cluster.Peer) bool { return p == r.self })
}

// holdings is only right once the seal, and so every entry before it, is synced.
func (r *Replica) holdings() *cluster.Holdings {
	logged := slices.Clone(r.log.durable)
	logged.remove(cluster.Span{First: 1, Last: r.log.absorbed.Seq})
	h := &cluster.Holdings{Table: r.log.history.Table, Log: logged, Last: r.log.absorbed}
	if len(logged) > 0 {
		if last := r.position(logged.highest()); last.Compare(h.Last) > 0 {
			h.Last = last
		}
	}
	if !r.damaged {
		h.Database = r.log.absorbed
	}
	return h
}

// report tells the service of any change in what it should know.
func (r *Replica) report() {
	if r.seal.taken && r.seal.holdings == nil && r.log.historySynced() && r.snapshot.state != installing {
		r.seal.holdings = r.holdings()
	}
	// A joiner that is still replaying would hold back its mark once promoted.
	if !r.caughtUp && r.isMember() && r.role != cluster.Full {
		r.caughtUp = r.isOpen() && r.gapless(r.commit) && !r.behind()
	}
	assembled := r.seal.assembling && r.gapless(r.seal.end)
	now := cluster.Report{
		Shard: r.shard, Epoch: r.epoch(), WantOpen: r.wantsOpen(), CaughtUp: r.caughtUp,
		Holdings: r.seal.holdings, Assembled: assembled, AssemblyStuck: r.seal.assembling && !assembled && r.fill.stuck,
		Damaged: r.damaged, Alarm: r.alarm,
	}
	if r.reported == nil || *r.reported != now {
		r.reported = new(now)
		r.host.Report(now)
	}
}

// mayErase reports whether the service has ordered this run to drop its copy.
// Configure has already refused an order from before an epoch seen here.
func (r *Replica) mayErase() bool {
	return !r.isMember() && r.config != nil && slices.Contains(r.config.Drop, r.self) &&
		!r.seal.taken && r.alarm == "" && r.snapshot.state != installing
}

func (r *Replica) erase() {
	r.discardSnapshot()
	r.erased = true
	r.host.Erase()
}
