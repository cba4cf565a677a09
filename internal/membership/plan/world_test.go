package plan

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/state"
)

const (
	ms   = time.Millisecond
	tick = 10 * ms
)

// machine is a node of the model. It acts as the planner expects real ones to.
type machine struct {
	cluster.Registration
	running bool
	// isolated cuts the machine off from everyone, and offline from the leader only.
	isolated, offline bool
	// goneAt is when its neighbours notice that it has stopped or is isolated.
	goneAt         time.Duration
	stalledAt      time.Duration
	leaving        bool
	cannotSee      []*machine
	registered     bool
	stuck          []cluster.StuckReplica
	storesNoLevels bool
	// unproven is set while its disk fails the trial.
	unproven bool
	// pace, if set, gives its heartbeats one.
	pace   func() *cluster.Pace
	probed bool
	// checks has, for each link that it was told to try, when that began and when it ends.
	checks   map[cluster.Peer][2]time.Duration
	beatAt   time.Duration
	lastSaid cluster.Health
	copies   map[cluster.ShardID]*replica
	// fresh lists the copies that the leader may not have been told of.
	fresh []cluster.ShardID
}

// replica models a copy: a prefix and later spans of the history that its table names.
type replica struct {
	table      cluster.EpochTable
	prefix     cluster.Seq
	log        []cluster.Span
	damaged    bool
	alarm      string
	everFull   bool
	copyTicks  int
	lastReport *cluster.Report
}

func (r *replica) last() cluster.Seq {
	if len(r.log) > 0 {
		return max(r.prefix, r.log[len(r.log)-1].Last)
	}
	return r.prefix
}

func (r *replica) append(seq cluster.Seq) {
	switch n := len(r.log); {
	case r.prefix+1 == seq:
		r.prefix = seq
	case n > 0 && r.log[n-1].Last+1 == seq:
		r.log[n-1].Last = seq
	default:
		r.log = append(r.log, cluster.Span{First: seq, Last: seq})
	}
}

// world runs a planner against model nodes, and checks each change it makes.
type world struct {
	t        testing.TB
	now      time.Duration
	options  Options
	state    *state.State
	planner  *Planner
	machines []*machine
	byName   map[cluster.NodeName]*machine
	lastRun  cluster.RunID
	// copyTime is how long a joiner needs for a snapshot.
	copyTime time.Duration
	// loseChange, if set, says whether Raft loses the next change.
	loseChange func() bool
	// timePlan, if set, is told how long each call of Plan took.
	timePlan func(time.Duration)

	committed []cluster.Seq
	tables    []cluster.EpochTable
	commitAt  []time.Duration
	longest   time.Duration
	snapshots int
	beats     int
	changes   []*state.Change
}

func emptyWorld(t testing.TB, shards int, options Options) *world {
	options.FirstLevel = release.Highest
	w := &world{
		t: t, options: options, byName: map[cluster.NodeName]*machine{}, copyTime: 300 * ms,
		state:     state.NewState("test", cluster.Settings{Shards: shards, Replicas: 3, MinCopies: 2}),
		committed: make([]cluster.Seq, shards), commitAt: make([]time.Duration, shards), tables: make([]cluster.EpochTable, shards),
	}
	w.elect()
	return w
}

// newWorld returns a cluster that has been taking writes for a second.
func newWorld(t testing.TB, nodes, racks, shards int, options Options) *world {
	options.FirstNodes = nodes
	w := emptyWorld(t, shards, options)
	for i := range nodes {
		w.add(fmt.Sprint("rack", i%racks))
	}
	w.awaitWhole(5 * time.Second)
	w.run(time.Second)
	w.longest, w.changes = 0, nil
	return w
}

func (w *world) add(rack string) *machine {
	name := fmt.Sprintf("n%04d", len(w.machines))
	m := &machine{copies: map[cluster.ShardID]*replica{}}
	m.Knows = release.Highest
	m.Node, m.Address, m.Host, m.Rack = cluster.NodeName(name), name+":1", name, rack
	w.machines, w.byName[m.Node] = append(w.machines, m), m
	w.start(m)
	return m
}

func (w *world) start(m *machine) {
	w.lastRun++
	m.Run, m.Runs = w.lastRun, append(slices.Clone(m.Runs), w.lastRun)
	m.running, m.registered, m.leaving, m.stalledAt, m.checks = true, false, false, 0, map[cluster.Peer][2]time.Duration{}
}

func (w *world) kill(machines ...*machine) {
	for _, m := range machines {
		if m.registered && !m.isolated {
			w.planner.Disconnected(w.now, m.Peer)
		}
		m.running, m.goneAt = false, w.now
	}
}

func (w *world) isolate(machines ...*machine) {
	for _, m := range machines {
		m.isolated, m.goneAt = true, w.now+200*ms
	}
}

func (m *machine) wipe() { m.Runs, m.copies = nil, map[cluster.ShardID]*replica{} }

// elect starts a new leader from a snapshot of the state.
func (w *world) elect() {
	data, err := json.Marshal(w.state)
	if w.state = new(state.State); err != nil || json.Unmarshal(data, w.state) != nil {
		w.t.Fatalf("the snapshot does not survive encoding: %v", err)
	}
	w.planner = NewPlanner(w.state, w.options, w.now)
	for _, m := range w.machines {
		m.registered = false
	}
}

func (w *world) config(id cluster.ShardID) *cluster.Config { return &w.state.Shard(id).Config }

// chain returns the machines of a shard's members.
func (w *world) chain(id cluster.ShardID) []*machine {
	var chain []*machine
	for _, m := range w.config(id).Members {
		chain = append(chain, w.byName[m.Node])
	}
	return chain
}

func (m *machine) up() bool { return m.running && !m.isolated }

func (m *machine) informed() bool { return m.up() && !m.offline && m.registered }

func (m *machine) copyOf(id cluster.ShardID) *replica {
	if m.copies[id] == nil {
		m.copies[id], m.fresh = &replica{}, append(m.fresh, id)
	}
	return m.copies[id]
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.step()
	}
}

// await runs until done holds, and returns how long that took.
func (w *world) await(limit time.Duration, what string, done func() bool) time.Duration {
	w.t.Helper()
	start := w.now
	for w.step(); !done(); w.step() {
		if w.now-start > limit {
			for id := range w.committed {
				if e := w.planner.Status.Explain(cluster.ShardID(id)); e.Problem != "" || id == 0 {
					w.t.Logf("shard %d: %s: %+v", id, e.Problem, w.state.Shard(cluster.ShardID(id)))
				}
			}
			w.t.Fatalf("not within %v: %s", limit, what)
		}
	}
	return w.now - start
}

// awaitWhole waits until every chain is whole, at home, and taking writes.
func (w *world) awaitWhole(limit time.Duration) time.Duration {
	w.t.Helper()
	return w.await(limit, "every chain is whole", func() bool {
		for i, s := range w.planner.shards {
			if w.commitAt[i] != w.now || !s.record.Config.Whole(w.state.Settings().Replicas) || !slices.Equal(s.members, s.home) {
				return false
			}
		}
		return true
	})
}

// rest waits until the planner has had nothing to change for a while.
func (w *world) rest(limit time.Duration) {
	w.t.Helper()
	version, since := w.state.Version(), w.now
	w.await(limit, "the changes end", func() bool {
		if w.state.Version() != version {
			version, since = w.state.Version(), w.now
		}
		return w.now-since > w.copyTime+time.Second
	})
}

func (w *world) step() {
	w.now += tick
	for i, m := range w.machines {
		if !m.up() || m.offline {
			continue
		}
		if !m.registered && w.planner.Register(w.now, m.Registration) == nil {
			m.registered, m.probed = true, true
			m.fresh = slices.Sorted(maps.Keys(m.copies))
			for _, r := range m.copies {
				r.lastReport = nil
			}
		}
		for ; m.registered && len(m.fresh) > 0; m.fresh = m.fresh[1:] {
			if r := m.copies[m.fresh[0]]; r != nil && r.lastReport == nil {
				w.report(m, cluster.Report{Shard: m.fresh[0]})
			}
		}
		if m.registered && !m.storesNoLevels {
			m.Levels = m.Levels.Join(w.state.Levels())
		}
		if m.registered && (m.probed || (int(w.now/tick)+i)%5 == 0) {
			w.beat(m)
		}
	}
	for id := range w.committed {
		w.stepShard(w.config(cluster.ShardID(id)))
	}
	start := time.Now()
	change := w.planner.Plan(w.now)
	if w.timePlan != nil {
		w.timePlan(time.Since(start))
	}
	for _, peer := range w.planner.Probes(w.now) {
		w.probe(w.byName[peer.Node])
	}
	w.commit(change, nil)
}

func (w *world) probe(m *machine) {
	m.probed = true
	for _, peer := range w.planner.Checks(m.Node) {
		span := m.checks[peer]
		if span[1] <= w.now {
			span[0] = w.now
		}
		m.checks[peer] = [2]time.Duration{span[0], w.now + 5*time.Second}
	}
}

func (m *machine) reaches(o *machine) bool {
	return m.up() && o.up() && !slices.Contains(m.cannotSee, o) && !slices.Contains(o.cannotSee, m)
}

// beat sends a heartbeat if one is due, or there is news.
func (w *world) beat(m *machine) {
	h := w.health(m)
	if m.probed || w.now+5*tick > m.beatAt || !reflect.DeepEqual(h, m.lastSaid) {
		m.probed, m.lastSaid, m.beatAt = false, h, w.now+w.options.HeartbeatEvery(len(w.planner.ring))
		m.registered = w.planner.Heartbeat(w.now, m.Peer, h) == nil
		w.beats++
	}
}

func (w *world) health(m *machine) cluster.Health {
	h := cluster.Health{Leaving: m.leaving, Unproven: m.unproven, Stuck: m.stuck, Levels: m.Levels}
	if m.pace != nil {
		h.Pace = m.pace()
	}
	if m.stalledAt > 0 {
		h.DiskWait = w.now - m.stalledAt
	}
	for peer, span := range m.checks {
		if o := w.byName[peer.Node]; o.Peer == peer && m.reaches(o) && w.now >= span[0]+50*ms && w.now < span[1] {
			h.Reached = append(h.Reached, peer)
		}
	}
	slices.SortFunc(h.Reached, func(a, b cluster.Peer) int { return cmp.Compare(a.Node, b.Node) })
	for _, id := range w.planner.nodes[m.Node].shards {
		config := w.config(id)
		if config.Index(m.Peer) < 0 {
			continue
		}
		for _, member := range config.Members {
			o := w.byName[member.Node]
			cut := o.Peer != member.Peer || !o.up() && w.now >= o.goneAt || slices.Contains(m.cannotSee, o)
			if cut && !slices.Contains(h.Cut, member.Peer) {
				h.Cut = append(h.Cut, member.Peer)
			}
		}
	}
	return h
}

func (w *world) report(m *machine, report cluster.Report) {
	r := m.copyOf(report.Shard)
	report.Damaged, report.Alarm, report.Taken = r.damaged, r.alarm, r.table.Newest()
	if m.informed() && (r.lastReport == nil || *r.lastReport != report) {
		r.lastReport = &report
		w.planner.Report(w.now, m.Peer, report)
	}
}

func (w *world) stepShard(c *cluster.Config) {
	for _, peer := range slices.Concat(c.Drop, c.Discard) {
		if m := w.byName[peer.Node]; m.Peer == peer && m.informed() && m.copies[c.Shard] != nil {
			delete(m.copies, c.Shard)
			w.planner.Report(w.now, peer, cluster.Report{Shard: c.Shard, Epoch: c.Epoch, Erased: true})
		}
	}
	if w.answerAsks(c); c.Recovery != nil {
		return
	}
	chain := w.chain(c.Shard)
	works := len(chain) > 0
	for i, m := range chain {
		r := m.copyOf(c.Shard)
		works = works && m.Peer == c.Members[i].Peer && m.up() && m.stalledAt == 0 && r.alarm == "" &&
			(c.Open || m.informed()) && (!r.damaged || c.Members[i].Role != cluster.Full) &&
			!slices.ContainsFunc(chain, func(o *machine) bool { return slices.Contains(m.cannotSee, o) })
	}
	if works && c.Open {
		w.committed[c.Shard]++
		w.longest, w.commitAt[c.Shard] = max(w.longest, w.now-w.commitAt[c.Shard]), w.now
	}
	for i, m := range chain {
		r, role := m.copyOf(c.Shard), c.Members[i].Role
		report := cluster.Report{Shard: c.Shard, Epoch: c.Epoch, WantOpen: works && i == len(c.FullMembers())-1}
		// Before an epoch opens, the newest entry plays the part of its opening entry.
		if works && r.last() < w.committed[c.Shard] {
			r.append(w.committed[c.Shard])
		}
		if works && c.Open {
			if role == cluster.Joiner {
				w.catchUp(r, c.Shard)
			}
			r.everFull = r.everFull || role == cluster.Full
			report.CaughtUp = role != cluster.Full && r.prefix == w.committed[c.Shard] && !r.damaged
		}
		if m.Peer == c.Members[i].Peer && !c.Asks(m.Node) {
			w.report(m, report)
		}
	}
}

func (w *world) catchUp(r *replica, id cluster.ShardID) {
	if (!r.everFull || r.damaged) && (r.prefix < w.committed[id] || r.damaged) {
		if r.copyTicks++; r.copyTicks == 1 {
			w.snapshots++
		}
		if time.Duration(r.copyTicks)*tick < w.copyTime {
			return
		}
	}
	r.prefix, r.log, r.damaged, r.everFull, r.copyTicks = w.committed[id], nil, false, true, 0
}

// logOpenings gives the members of each epoch that c opens its table and its opening entry.
func (w *world) logOpenings(c *state.Change) {
	for _, record := range c.Shards {
		config, id := &record.Config, record.Config.Shard
		if !config.Open || w.config(id).LastOpened() == config.Epoch {
			continue
		}
		w.committed[id]++
		w.tables[id] = w.tables[id].Branch(cluster.Position{Epoch: config.Epoch, Seq: w.committed[id]})
		for _, member := range config.Members {
			if m := w.byName[member.Node]; slices.Contains(m.Runs, member.Run) {
				m.copyOf(id).append(w.committed[id])
				m.copyOf(id).table = w.tables[id]
			}
		}
	}
}

func (r *replica) at(seq cluster.Seq) cluster.Position {
	return cluster.Position{Epoch: r.table.Owner(seq), Seq: seq}
}

// answerAsks has the nodes report their holdings, and an assembler gather its copy.
func (w *world) answerAsks(c *cluster.Config) {
	asked := c.Late
	if c.Recovery != nil {
		asked = slices.Concat(asked, c.Recovery.Asked)
	}
	for _, name := range asked {
		m := w.byName[name]
		if !m.informed() || m.stalledAt > 0 || slices.Contains(c.Discard, m.Peer) {
			continue
		}
		r := m.copyOf(c.Shard)
		report := cluster.Report{Shard: c.Shard, Epoch: c.Epoch, Holdings: &cluster.Holdings{
			Table: r.table, Database: r.at(r.prefix), Log: slices.Clone(r.log), Last: r.at(r.last()),
		}}
		if last := r.lastReport; last != nil && last.Epoch == c.Epoch && last.Holdings != nil {
			report.Holdings = last.Holdings
		}
		if c.Recovery != nil && c.Recovery.Assembly != nil && c.Recovery.Assembly.Assembler == m.Peer {
			a := c.Recovery.Assembly
			w.gather(r, c.Shard, a)
			r.table, r.prefix = a.History(c.Epoch), min(r.prefix, a.End.Seq)
			report.Assembled, report.AssemblyStuck = r.prefix >= a.End.Seq, r.prefix < a.End.Seq
		}
		report.SetAside = slices.ContainsFunc(c.SetAside, func(order cluster.Aside) bool { return order.Peer == m.Peer })
		w.report(m, report)
	}
}

func (w *world) gather(r *replica, id cluster.ShardID, a *cluster.Assembly) {
	for before := cluster.Seq(1 << 60); before != r.prefix; {
		before = r.prefix
		for _, peer := range a.Sources {
			if m := w.byName[peer.Node]; m.reaches(w.byName[a.Assembler.Node]) && m.copies[id] != nil {
				r.prefix = max(r.prefix, m.copies[id].prefix)
				for _, span := range m.copies[id].log {
					if span.First <= r.prefix+1 {
						r.prefix = max(r.prefix, span.Last)
					}
				}
			}
		}
	}
}

// commit applies the result of Plan or of a command.
func (w *world) commit(c *state.Change, err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
	if c == nil || w.loseChange != nil && w.loseChange() {
		return
	}
	for _, r := range c.Shards {
		if err := w.check(w.state.Shard(r.Config.Shard), r); err != nil {
			w.t.Fatalf("at %v: %v\nfrom %+v\nto   %+v", w.now, err, w.state.Shard(r.Config.Shard), r)
		}
	}
	w.logOpenings(c)
	if err := w.state.Apply(c); err != nil {
		w.t.Fatal(err)
	}
	if !c.OnlyClock() {
		w.changes = append(w.changes, c)
	}
}

// check holds one shard's step against the safety rules.
func (w *world) check(old, next *state.ShardRecord) error {
	from, to, id := &old.Config, &next.Config, next.Config.Shard
	if len(to.Drop) > 0 && (!next.Config.Whole(w.state.Settings().Replicas) || slices.ContainsFunc(to.Drop, func(p cluster.Peer) bool { return indexOf(to.Members, p.Node) >= 0 })) {
		return fmt.Errorf("a drop order for a member, or before the chain is whole")
	}
	if to.Recovery != nil && to.Recovery.Assembly != nil {
		if end := to.Recovery.Assembly.End.Seq; next.AcceptLoss {
			w.committed[id], w.tables[id] = end, to.Recovery.Assembly.Table
		} else if end < w.committed[id] {
			return fmt.Errorf("history ends at %d, but %d was committed", end, w.committed[id])
		}
	}
	// An added shard's epochs begin after its origin.
	last := cmp.Or(from.Epoch, from.Origin)
	switch {
	case to.Epoch == from.Epoch && (!slices.Equal(from.Members, to.Members) || from.Open && !to.Open):
		return fmt.Errorf("an epoch changed")
	case to.Epoch == from.Epoch || to.Recovery != nil:
		return nil
	case to.Epoch != max(last+1, next.Rifts.Until()) || to.Open,
		to.Epoch > last+1 && from.Recovery == nil && !old.Unconfirmed, to.Epoch > last+2*epochScatter:
		return fmt.Errorf("a step was skipped")
	case len(to.FullMembers()) == 0 || len(to.FullMembers()) != countFull(to.Members) || len(to.Members) < w.state.Settings().MinCopies:
		return fmt.Errorf("a malformed chain")
	}
	for i, member := range to.Members {
		m := w.byName[member.Node]
		if indexOf(to.Members, member.Node) != i {
			return fmt.Errorf("%v is in the chain twice", member.Peer)
		}
		if member.Role == cluster.Full && m.Peer == member.Peer && m.running && m.copyOf(id).prefix < w.committed[id] {
			return fmt.Errorf("%v is full without all the entries", member.Peer)
		}
	}
	return nil
}

// epochs counts the epochs and seals since the start-up.
func (w *world) epochs() int {
	count := 0
	for _, c := range w.changes {
		for _, r := range c.Shards {
			if !r.Config.Open && (r.Config.Recovery == nil || r.Config.Recovery.Assembly == nil) {
				count++
			}
		}
	}
	return count
}

// places counts the chains that m is in.
func (w *world) places(m *machine) int {
	count := 0
	for id := range w.committed {
		if indexOf(w.config(cluster.ShardID(id)).Members, m.Node) >= 0 {
			count++
		}
	}
	return count
}

func (w *world) rack(name string) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.Rack != name })
}

func (w *world) want(ok bool, format string, args ...any) {
	w.t.Helper()
	if !ok {
		w.t.Fatalf(format, args...)
	}
}

// rewriteSnapshot gives one field of the state a value that no change could. The planner must then be made anew.
func (w *world) rewriteSnapshot(field string, value any) {
	var fields map[string]json.RawMessage
	w.want(json.Unmarshal(encode(w.t, w.state), &fields) == nil, "the snapshot is no JSON object")
	fields[field] = encode(w.t, value)
	err := json.Unmarshal(encode(w.t, fields), w.state)
	w.want(err == nil, "the rewritten snapshot is refused: %v", err)
}
