package plan

import (
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// forcingOrders are the ways in which an operator has shard 0 go on without an absent node.
var forcingOrders = map[string]func(*Planner, cluster.NodeName) (*state.Change, error){
	"recover --without": func(p *Planner, n cluster.NodeName) (*state.Change, error) {
		return p.Commands.RecoverWithout([]string{string(n)})
	},
	"destroyed":   declareDestroyed,
	"accept-loss": func(p *Planner, _ cluster.NodeName) (*state.Change, error) { return p.Commands.AcceptLoss(0) },
}

// A node leaves its chain with writes that the others then lose, since their folders come back as older copies.
// It is absent when the operator goes on without the stand-in, so its copy is the only record of those writes.
func TestAForcedRecoveryKeepsTheCopyOfAFormerMember(t *testing.T) {
	w := newWorld(t, 6, 6, 1, Options{StandInGrace: 10 * time.Second})
	chain := w.chain(0)
	former, restored, older := chain[2], chain[:2], w.committed[0]
	w.run(time.Second)
	w.kill(former)
	w.run(time.Second)
	standIn := w.chain(0)[2]
	w.kill(w.chain(0)...)
	for _, m := range restored {
		m.copies[0].prefix = older
		w.start(m)
	}
	w.wantWaiting(20*time.Second, "may be only on", standIn)

	// The older copies lack an epoch that has opened.
	_, err := w.planner.Commands.RecoverWithout([]string{string(standIn.Node)})
	w.want(err != nil, "a word that should lose nothing is taken")
	w.commit(w.planner.Commands.AcceptLoss(0))
	w.awaitWrites(10 * time.Second)
	t.Logf("%s has %d acknowledged entries, history resumes after %d, and the late nodes are %v", former.Node, former.copies[0].prefix, older, w.config(0).Late)
	w.run(30 * time.Second)

	w.start(former)
	w.run(5 * time.Second)
	w.want(former.copies[0] != nil, "the only copy of acknowledged entries was erased, with no alarm")
	w.want(w.state.Shard(0).Barred(former.Node), "the copy is not protected")
}

// A recovery goes on from an older copy, without the node that has the newest writes. Its head logs an
// opening entry and restarts, so the shard is sealed again. The absent node returns in time to report.
func TestASecondSealKeepsTheCopyOfALateNode(t *testing.T) {
	for name, goOn := range forcingOrders {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 3, 1, Options{})
			chain := w.chain(0)
			restored, holder, acknowledged := chain[:2], chain[2], w.committed[0]
			w.kill(chain...)
			for _, m := range restored {
				m.copies[0].prefix = acknowledged / 2
				w.start(m)
			}
			w.wantWaiting(20*time.Second, "may be only on", holder)
			w.committed[0] = acknowledged / 2
			w.commit(goOn(w.planner, holder.Node))
			w.await(10*time.Second, "a new epoch", func() bool { return len(w.config(0).Members) > 0 })
			w.want(!w.config(0).Open && slices.Contains(w.config(0).Late, holder.Node), "the record is %+v", w.state.Shard(0))
			at, first := holder.copies[0].at, holder.copies[0].table[0]
			head, opening := w.chain(0)[0], cluster.Position{Epoch: w.config(0).Epoch, Seq: acknowledged/2 + 1}

			w.kill(restored...)
			for _, m := range restored {
				w.start(m)
			}
			w.start(holder)
			w.await(10*time.Second, "a second seal", func() bool { return w.config(0).Recovery != nil })
			// The model's own reports know nothing of opening entries.
			report := cluster.Report{Epoch: w.config(0).Epoch, Holdings: &cluster.Holdings{Table: cluster.EpochTable{first, opening},
				Database: at(opening.Seq - 1), Log: []cluster.Span{{First: opening.Seq, Last: opening.Seq}}, Last: opening}}
			w.report(head, report)
			report.Holdings = &cluster.Holdings{Table: cluster.EpochTable{first}, Log: []cluster.Span{{First: 1, Last: acknowledged}}, Last: at(acknowledged)}
			w.report(holder, report)
			w.await(10*time.Second, "a second assembly", func() bool { return w.config(0).Recovery.Assembly != nil })

			if a := w.config(0).Recovery.Assembly; !a.Table.Has(at(acknowledged)) {
				w.want(w.state.Shard(0).Barred(holder.Node), "history ends at %v, and the only copy of the entries up to %v is not protected", a.End, at(acknowledged))
			}
		})
	}
}

// A node that has the only good copy answers the seal of an accept-loss, and is cut off
// before the assembly is ordered. The word lapses. Given again, it goes on without the node, whose copy must be kept.
func TestAcceptLossKeepsTheCopyOfANodeThatReportedAndLeft(t *testing.T) {
	for name, reportsFirst := range map[string]bool{"cut off before the seal": false, "cut off after its report": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 6, 6, 1, Options{StandInGrace: 10 * time.Second})
			chain := w.chain(0)
			dark, emptied, holder := chain[0], chain[1], chain[2]
			w.kill(chain...)
			emptied.wipe()
			w.start(emptied)
			w.start(holder)
			w.wantWaiting(20*time.Second, "the newest writes may be only on", dark)
			acknowledged := w.committed[0]

			if !reportsFirst {
				w.isolate(holder)
			}
			w.commit(w.planner.Commands.AcceptLoss(0))
			w.run(100 * ms)
			w.isolate(holder)
			w.wantWaiting(20*time.Second, "word has lapsed")
			w.commit(w.planner.Commands.AcceptLoss(0))
			w.awaitWrites(10 * time.Second)
			t.Logf("%d entries were acknowledged, history resumes at %d, and the late nodes are %v", acknowledged, w.committed[0], w.config(0).Late)
			w.run(30 * time.Second)

			holder.isolated, holder.registered = false, false
			w.run(5 * time.Second)
			w.want(holder.copies[0] != nil, "the only copy of %d acknowledged entries was erased, with no alarm", acknowledged)
			w.want(w.state.Shard(0).Barred(holder.Node), "the copy is not protected")
		})
	}
}

// Two forced recoveries go on without one node. The first has all its writes, and the second does not.
func TestALateNodeIsCheckedAgainstEveryForcedRecovery(t *testing.T) {
	w := newWorld(t, 6, 6, 1, Options{})
	chain := w.chain(0)
	late := chain[2]
	w.kill(chain...)
	w.start(chain[0])
	w.start(chain[1])
	w.wantWaiting(20*time.Second, "may be only on", late)
	w.commit(w.planner.Commands.RecoverWithout([]string{string(late.Node)}))
	w.awaitWrites(10 * time.Second)

	chain = w.chain(0)
	w.kill(chain...)
	for _, m := range chain {
		m.wipe()
		w.start(m)
	}
	w.wantWaiting(20*time.Second, "accept the loss")
	w.commit(w.planner.Commands.AcceptLoss(0))
	w.awaitWrites(10 * time.Second)
	w.start(late)
	w.run(time.Second)
	w.want(w.state.Shard(0).Alarmed(late.Node), "the only copy of the first writes has no alarm: %+v", w.state.Shard(0))
}

// The log of a replica with a damaged database may be the only record of the newest writes.
func TestAForcedRecoveryKeepsTheLogOfADamagedMember(t *testing.T) {
	w := newWorld(t, 5, 5, 1, Options{})
	chain := w.chain(0)
	w.kill(chain...)
	chain[0].copies[0].damaged = true
	chain[1].wipe()
	chain[2].wipe()
	for _, m := range chain {
		w.start(m)
	}
	w.wantWaiting(20*time.Second, "accept the loss")
	w.commit(w.planner.Commands.AcceptLoss(0))
	w.awaitWrites(10 * time.Second)
	w.want(w.state.Shard(0).Alarmed(chain[0].Node), "the damaged copy has no alarm: %+v", w.state.Shard(0))
}

func TestOnlyAForcedRecoveryBeginsAnEra(t *testing.T) {
	w := newWorld(t, 6, 6, 1, Options{})
	for era, goOn := range []func(*machine){
		w.start,
		func(m *machine) { w.commit(w.planner.Commands.RecoverWithout([]string{string(m.Node)})) },
		func(m *machine) { w.commit(w.planner.Commands.DeclareDestroyed(m.Node)) },
		func(*machine) { w.commit(w.planner.Commands.AcceptLoss(0)) },
	} {
		chain := w.chain(0)
		w.kill(chain...)
		w.start(chain[0])
		w.start(chain[1])
		w.wantWaiting(20*time.Second, "may be only on", chain[2])
		goOn(chain[2])
		w.awaitWhole(6 * time.Minute)
		w.want(w.config(0).Era == cluster.Era(era), "recovery %d ends in era %d", era, w.config(0).Era)
	}
}

// salvage returns the order that an accepted loss leads to, in a shard whose last open epoch is above all that the answers name.
func salvage(s *shard, answers *tally) *cluster.Assembly {
	r := *s.record
	r.Config, s.record = cluster.Config{Epoch: 40, Follows: 39}, &r
	answers.best = farthest(&r, answers.sources)
	return answers.salvage(s)
}

func TestASalvageBelowATrimmedTableEndsOnItsOwnTable(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	s, database := w.planner.shards[0], cluster.Position{Epoch: 9, Seq: 26}
	answers := &tally{forced: true, sources: []piece{
		{from: s.members[0], Holdings: &cluster.Holdings{}},
		{from: s.members[1], Holdings: &cluster.Holdings{Table: cluster.EpochTable{{Epoch: 11, Seq: 33}}, Database: database, Last: database}},
		{from: s.members[2], Holdings: &cluster.Holdings{
			Table: cluster.EpochTable{{Epoch: 11, Seq: 33}}, Log: []cluster.Span{{First: 33, Last: 39}}, Last: cluster.Position{Epoch: 11, Seq: 39},
		}},
	}}
	a := salvage(s, answers)
	w.want(a != nil && a.End == database && a.History(20).Has(a.End), "the assembly is %+v", a)
}

func TestAnAcceptedLossAsksForANodeIfEveryCopyMustBeKept(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	w.kill(w.machines...)
	for _, m := range w.machines {
		*m.copies[0] = replica{table: w.tables[0], log: []cluster.Span{{First: 10, Last: w.committed[0]}}}
		w.start(m)
	}
	w.wantWaiting(20*time.Second, "accept the loss")
	w.commit(w.planner.Commands.AcceptLoss(0))
	w.wantWaiting(20*time.Second, "start one with an empty folder")
	w.add("rack0")
	w.await(10*time.Second, "three alarms", func() bool { return len(w.planner.Status.Explain(0).KeptBy) == 3 })
}

// A node that is asked as a blank may turn out to have a copy, such as an old folder's. No chain has named it.
func TestASealAsksEveryNodeThatKeepsACopy(t *testing.T) {
	w := newWorld(t, 6, 6, 1, Options{})
	chain := w.chain(0)
	w.kill(chain...)
	w.wantWaiting(time.Minute, "is down", chain...)
	w.commit(w.planner.Commands.AcceptLoss(0))
	w.await(10*time.Second, "an assembly", func() bool { r := w.config(0).Recovery; return r != nil && r.Assembly != nil })
	recovery := w.config(0).Recovery
	keeper := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !slices.Contains(recovery.Asked, m.Node) })]
	s := w.planner.shards[0]
	w.planner.edit(s, func(r *state.ShardRecord) {
		r.Config.Recovery = &cluster.Recovery{Asked: append(slices.Clip(recovery.Asked), keeper.Node)}
		assign(r, recovery.Assembly, &tally{forced: true})
		r.Alarms = []state.Alarm{{Peer: keeper.Peer}}
	})
	for range 2 {
		w.planner.recoverer.seal(s)
		w.want(s.record.Barred(keeper.Node) && slices.Contains(s.record.Config.Recovery.Asked, keeper.Node), "%s is forgotten: %+v", keeper.Node, s.record)
	}
}

// The log begins right after a database that its table does not speak of. Nothing shows that they are of one
// history, and no other node would install that database, so the assembly would never end.
func TestASalvageDoesNotGoOnFromADatabaseBelowTheTable(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	s, database := w.planner.shards[0], cluster.Position{Epoch: 29, Seq: 70}
	log := &cluster.Holdings{
		Table: cluster.EpochTable{{Epoch: 30, Seq: 71}}, Log: []cluster.Span{{First: 71, Last: 75}}, Last: cluster.Position{Epoch: 30, Seq: 75},
	}
	answers := &tally{forced: true, sources: []piece{
		{from: s.members[0], Holdings: &cluster.Holdings{}},
		{from: s.members[1], Holdings: &cluster.Holdings{Table: cluster.EpochTable{{Epoch: 29, Seq: 60}}, Database: database, Last: database}},
		{from: s.members[2], Holdings: log},
	}}
	answers.sources[2].tip = log.Last
	answers.pieces, answers.disks, answers.best = answers.sources, answers.sources[2:], farthest(s.record, answers.sources)
	a, _ := answers.assemble(s)
	w.want(a == nil, "the assembly is %+v", a)
	a = salvage(s, answers)
	w.want(a != nil && a.End == database && a.History(40).Has(database), "the salvage is %+v", a)
}

// The newest entries cannot be had, and their table says nothing of the older copy, which has a table and a log of its own.
func TestASalvageGoesOnAlongTheTableOfItsDatabase(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	s, end := w.planner.shards[0], cluster.Position{Epoch: 4, Seq: 32}
	answers := &tally{forced: true, sources: []piece{
		{from: s.members[0], Holdings: &cluster.Holdings{
			Table: cluster.EpochTable{{Epoch: 12, Seq: 38}}, Log: []cluster.Span{{First: 44, Last: 45}}, Last: cluster.Position{Epoch: 12, Seq: 45},
		}},
		{from: s.members[1], Holdings: &cluster.Holdings{
			Table: cluster.EpochTable{{Epoch: 4, Seq: 29}}, Database: cluster.Position{Epoch: 4, Seq: 30}, Log: []cluster.Span{{First: 31, Last: 32}}, Last: end,
		}},
		{from: s.members[2], Holdings: &cluster.Holdings{}},
	}}
	a := salvage(s, answers)
	w.want(a != nil && a.End == end && a.Table.Start() == 29, "the salvage is %+v", a)
}

func declareDestroyed(p *Planner, n cluster.NodeName) (*state.Change, error) {
	return p.Commands.DeclareDestroyed(n)
}
