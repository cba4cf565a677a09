package plan

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/detect"
)

// A cut leaves a chain with sides: sets of members that all reach each other. The chain
// goes on with one that can be filled up to its length, even if that has the fewest
// members, since the others are then the ones that are cut off. If no side with a full member
// can be, the shard is sealed and assembled from the other copies.

// side has a bit for each member that stays.
type side uint64

func (k side) has(i int) bool { return k&(1<<i) != 0 }

// sides returns those worth trying, best first: each member's largest, all but one or two members, and each member alone.
func (j *repairer) sides(s *shard, t *triage) []side {
	var all side
	for i, c := range t.of {
		if c == sound || c == severed {
			all |= 1 << i
		}
	}
	var sides []side
	for i, n := range s.members {
		if !all.has(i) {
			continue
		}
		largest, nodes := side(1)<<i, []*node{n}
		for k, o := range s.members {
			sides = append(sides, all&^(1<<i|1<<k))
			if k != i && all.has(k) && !o.cutFrom(nodes) {
				largest, nodes = largest|1<<k, append(nodes, o)
			}
		}
		sides = append(sides, largest, 1<<i)
	}
	// Among equals the earlier member stays: a full one before a joiner, and the head first.
	rank := func(k side) []int {
		guilt := 0
		for i, n := range s.members {
			if k.has(i) {
				guilt += n.health.Guilt()
			}
		}
		return []int{-j.worth(s, k), -bits.OnesCount64(uint64(k)), guilt, -int(bits.Reverse64(uint64(k)) >> 1)}
	}
	slices.SortFunc(sides, func(a, b side) int { return slices.Compare(rank(a), rank(b)) })
	return slices.Compact(sides)
}

// worth counts a side's full members. Those that the leader hears best count before all others, since each
// further step of the chain has to reach them.
func (j *repairer) worth(s *shard, k side) (worth int) {
	fewest := math.Inf(1)
	for _, n := range s.fullNodes() {
		if n.inContact() {
			fewest = min(fewest, j.detector.HoldUps(n.health))
		}
	}
	for i, n := range s.fullNodes() {
		switch {
		case !k.has(i):
		case j.detector.HoldUps(n.health) > 2*fewest:
			worth++
		default:
			worth += len(s.members)
		}
	}
	return worth
}

// side returns the members that a proposal keeps.
func (d *proposal) side() (k side) {
	for i, m := range d.s.record.Config.Members {
		if slices.Contains(d.members, m) {
			k |= 1 << i
		}
	}
	return k
}

// confinesTooSoon reports whether the proposal leaves all racks but one at the first sign of a cut. If that is a loss between racks, a
// chain on the side far from the leader can hardly be changed again. Only the heartbeats tell which side that is, and they need a moment.
func (d *proposal) confinesTooSoon() bool {
	j, s := d.job, d.s
	if distinct(j.nodesOf(d.members), rackOf) > 1 || distinct(s.fullNodes(), rackOf) == 1 {
		return false
	}
	// A link that flaps must not start the wait anew each time.
	if s.splitAt == 0 || j.now-s.splitAt > j.options.MaxBackoff {
		s.splitAt = j.now
	}
	return j.until(s, s.splitAt+j.options.Patience)
}

// proposeSide returns the chain to build on one side, or nil if that is not known to hold together or has no full member.
func (j *repairer) proposeSide(s *shard, t *triage, k side) (_ *proposal, checking bool) {
	only, among := triage{of: slices.Clone(t.of)}, proposal{job: j, s: s}
	var kept []*node
	for i, n := range s.members {
		switch {
		case k.has(i):
			only.of[i] = sound
			among.reach(n, kept)
			kept = append(kept, n)
		case t.of[i] == sound:
			only.of[i] = severed
		}
	}
	if among.thwarted || !only.hasFull(s) {
		return nil, false
	}
	// The spare nodes are checked meanwhile.
	d := j.compose(s, &only)
	if among.checking || countFull(d.members) == 0 {
		return nil, among.checking
	}
	return d, d.checking
}

// choose returns the next chain of s, which may be the present one or too short to publish, or nil while s waits for checks.
func (j *repairer) choose(s *shard, t *triage) *proposal {
	best := &proposal{job: j, s: s, thwarted: true}
	if len(t.cuts) == 0 {
		if best = j.compose(s, t); !best.short() || !best.checking && !best.thwarted {
			s.checkingSince = 0
			return best
		}
	}
	// hope is the most worth of a side that may yet be filled up.
	checking, hope := best.checking, 0
	if checking {
		hope = j.worth(s, best.side())
	}
	for _, k := range j.sides(s, t) {
		d, pending := j.proposeSide(s, t, k)
		switch {
		case d != nil && !d.short() && hope > j.worth(s, k) && j.awaitsChecks(s, true):
			return nil
		case d != nil && !d.short() && len(t.cuts) > 0 && d.confinesTooSoon():
			return nil
		case d != nil && !d.short():
			return d
		case pending:
			checking, hope = true, max(hope, j.worth(s, k))
		}
		if d != nil && d.length() > best.length() {
			best = d
		}
	}
	if s.faulty == 0 {
		if best.short() && best.thwarted && !checking {
			return cmp.Or(j.crossing(s, best), best)
		}
		return best
	}
	elsewhere, pending := j.elsewhere(s, best, s.fullNodes())
	// A cut may be mere slowness, which is better than a short chain or a seal.
	if j.awaitsChecks(s, elsewhere == nil && pending || checking) || len(t.cuts) > 0 && j.until(s, s.faultAt+j.patience()) {
		return nil
	}
	return cmp.Or(elsewhere, best)
}

// crossing returns a chain that copies s to a node whose side can be filled up, if one reaches
// a member of the short chain. A copy that is under way is waited for, since its node may be such a one.
func (j *repairer) crossing(s *shard, short *proposal) *proposal {
	if !sameMembers(short.members, s.record.Config.FullMembers()) {
		return nil
	}
	for _, n := range slices.Concat(s.home, s.scouts) {
		if short.has(n.Node) || !n.welcome() || s.wasStuck(n) || j.fit(s, n) >= cluster.Filling {
			continue
		}
		for i, m := range short.members {
			d, source := &proposal{job: j, s: s, members: []cluster.Member{m}}, s.members[i:i+1]
			if !d.eligible(n, source) || d.reach(n, source) != detect.Reached || j.chainOn(s, n).short() {
				continue
			}
			d.add(n.Peer, cluster.Joiner)
			d.fill()
			if d.finish(); d.length() >= short.length() {
				return d
			}
		}
	}
	return nil
}

// chainOn returns the chain that s would have if n had its only full copy.
func (j *repairer) chainOn(s *shard, n *node) *proposal {
	d := &proposal{job: j, s: s, anew: true, founding: s.record.Config.Recovery == nil && s.record.LastOpenMembers() == nil}
	d.add(n.Peer, cluster.Full)
	d.fill()
	d.finish()
	return d
}

// length is that of a chain that may take writes, and otherwise zero.
func (d *proposal) length() int {
	if len(d.members) < d.job.settings.MinCopies || d.narrow() {
		return 0
	}
	return min(len(d.members), d.job.settings.Replicas)
}

// elsewhere returns a longer chain than this one on a copy that is not among full, if one is known to hold together.
// That takes a seal, which may show that the other copies are not enough. So each node is passed over only once.
func (j *repairer) elsewhere(s *shard, than *proposal, full []*node) (best *proposal, checking bool) {
	if !slices.ContainsFunc(full, func(n *node) bool { return s.turn(n) == 0 && n.inContact() }) {
		return nil, false
	}
	for _, n := range j.lookUp(s.record.Holders()) {
		if slices.Contains(full, n) || s.turn(n) > 0 || !n.usable() || s.record.Barred(n.Node) || s.damaged(n) {
			continue
		}
		d := j.chainOn(s, n)
		if checking = checking || d.checking; d.length() > than.length() {
			best, than = d, d
		}
	}
	if best != nil && best.short() && checking && j.awaitsChecks(s, true) {
		return nil, true
	}
	return best, checking
}

// pastStall returns a chain on the other copies if the only full members have stalled or stuck for good, and a
// former one is up with its disk. If the others lack something, the recovery waits for the same disk as the chain did.
func (j *repairer) pastStall(s *shard, t *triage) *proposal {
	works := func(c condition) bool { return c <= unheard || c == leaving || c == severed }
	wasFull := func(m cluster.Member) bool {
		n := j.node(m.Node)
		return m.Role == cluster.Full && n.usable() && n.hasDisk(m.Run)
	}
	if slices.ContainsFunc(t.of[:len(s.fullNodes())], works) || !slices.ContainsFunc(s.record.Former, wasFull) ||
		j.until(s, s.faultAt+hiccupPatience*j.patience()) {
		return nil
	}
	d, _ := j.elsewhere(s, &proposal{job: j, s: s}, s.fullNodes())
	return d
}

// leave gives up the full members of s for the chain that elsewhere has found.
func (j *repairer) leave(s *shard, full []*node, d *proposal) {
	if d.founding {
		j.publish(s, d.members)
		return
	}
	// Those that the new chain would have as joiners are not cut off from it. One must be passed over, or nothing would change.
	cutOff := slices.DeleteFunc(slices.Clone(full), func(n *node) bool { return d.has(n.Node) })
	if len(cutOff) == 0 {
		cutOff = full
	}
	for _, n := range cutOff {
		s.passOver(n)
	}
	// Any other copy on their side may have entries that never committed, which the assembler would try to fetch.
	chain := j.nodesOf(d.members)
	for _, n := range j.lookUp(s.record.Holders()) {
		if s.turn(n) == 0 && !slices.Contains(full, n) && !d.has(n.Node) && (n.cutFrom(chain) || n.unreachable(chain)) {
			s.passOver(n)
		}
	}
	j.recoverer.seal(s)
}

// buildOn starts a chain on the copy that a recovery has assembled, unless its node is cut off.
func (j *repairer) buildOn(s *shard, assembler cluster.Peer) {
	d := &proposal{job: j, s: s}
	d.add(assembler, cluster.Full)
	d.fill()
	d.finish()
	if d.short() && (d.checking || d.thwarted) {
		full := []*node{j.node(assembler.Node)}
		elsewhere, pending := j.elsewhere(s, d, full)
		if j.awaitsChecks(s, elsewhere == nil && pending || d.checking) {
			return
		}
		if elsewhere != nil {
			j.leave(s, full, elsewhere)
			return
		}
	}
	j.publish(s, d.members)
}

// passOver puts n last among the nodes that may assemble s, until an epoch opens.
func (s *shard) passOver(n *node) { s.passedOver = append(without(s.passedOver, n), n) }

// turn is zero unless n has been passed over, and higher the later that was.
func (s *shard) turn(n *node) int { return slices.Index(s.passedOver, n) + 1 }

// part records the cuts that a new epoch or seal has ended, against the end that is out of the chain.
func (j *repairer) part(s *shard, cuts [][2]*node) {
	for _, ends := range cuts {
		if slices.Contains(s.members, ends[0]) {
			slices.Reverse(ends[:])
		}
		if !slices.Contains(s.members, ends[0]) {
			j.detector.Part(ends[0].health, ends[1].health)
		}
	}
}
