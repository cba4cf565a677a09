package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
	server "example.com/catena/internal/replication/replica"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

// In some runs an operator adds shards and moves ranges at random, for as long as faults are injected. The model knows nothing
// of copies: a release takes its partitions and IDs out of one state, and the acquire puts just those into another.
// Each founder's first partition stays, for the calls that must apply.

// moves is the truth about them.
type moves struct {
	*world
	// partitions has all shards'.
	partitions [][]byte
	// released has the state before each release that any head has executed.
	released map[[2]uint64]*modelState
}

func (mv *moves) startMoves() {
	mv.after(mv.upTo(mv.faultTime/pick[time.Duration](mv.random, 1, 8, 8, 8)), mv.addShards)
	mv.keepMoving()
}

func (mv *moves) addShards() {
	mv.service.order(func(p *plan.Planner) (*state.Change, error) {
		return p.Commands.AddShards(mv.cluster.Shards + mv.added)
	})
}

// growTo follows the service when it first publishes a shard.
func (w *world) growTo(id cluster.ShardID) {
	for len(w.shards) <= int(id) {
		s, first := newShard(cluster.ShardID(len(w.shards))), w.shards[0]
		s.book, s.seqOf, s.partitions, s.beyond = first.book, make([]cluster.Seq, len(first.requests)), first.partitions[:1], first.beyond
		s.latestClock = first.latestClock
		w.shards, s.readBy = append(w.shards, s), append(s.readBy, s)
	}
}

func (mv *moves) keepMoving() {
	if !mv.nemesis.active {
		return
	}
	mv.after(mv.upTo(2*mv.moveGap), mv.keepMoving)
	h := cluster.HashOfBytes(mv.operator.preferClosed(pick(mv.random, mv.partitions...)))
	s := mv.ownerOf(h)
	around := cluster.Owners{Founders: mv.cluster.Shards, Moved: s.config.Ranges}.At(h).HashRange
	for _, founder := range mv.shards[:mv.cluster.Shards] {
		if stays := cluster.HashOfBytes(founder.partitions[0]); stays == h {
			return
		} else if stays < h {
			around.First = max(around.First, stays+1)
		} else {
			around.Last = min(around.Last, stays-1)
		}
	}
	part := cluster.Ownership{HashRange: pick(mv.random, h.Alone(), around, around, cluster.HashRange{First: around.First, Last: h}), Shard: pick(mv.random, mv.shards...).id}
	if part.Shard == s.id {
		part.Shard = (s.id + 1) % cluster.ShardID(len(mv.shards))
	}
	switch mv.random.IntN(20) {
	case 0:
		mv.orderMove(s, server.MoveOrder{Cancel: true})
	case 1:
		mv.orderMove(pick(mv.random, mv.shards...), server.MoveOrder{OpenLost: true})
	default:
		if mv.orderMove(s, server.MoveOrder{Begin: &part}); mv.chance(mv.cancelling) {
			mv.changeMind(s, &part)
		}
	}
}

// changeMind cancels a move at any of its steps, and may order it again while the messages of the first are on their way.
func (mv *moves) changeMind(s *shard, part *cluster.Ownership) {
	mv.after(mv.upTo(pick[time.Duration](mv.random, 10, 40)*(mv.hop+mv.sync)), func() {
		if mv.operator.post(s, moveCommand(s, server.MoveOrder{Cancel: true})); mv.chance(0.5) {
			mv.operator.post(s, moveCommand(s, server.MoveOrder{Begin: part}))
		}
	})
}

func (mv *moves) orderMove(s *shard, order server.MoveOrder) {
	if len(s.heads) > 0 {
		mv.operator.command(mv.drawHead(s), moveCommand(s, order))
	}
}

func moveCommand(s *shard, order server.MoveOrder) func(*process) {
	return func(p *process) {
		status, err := p.set.OrderMove(context.Background(), s.id, order)
		p.logf("%v takes the order %v (cancel: %v, open: %v) for shard %d: %+v (%v)", p.peer, order.Begin, order.Cancel, order.OpenLost, s.id, status, err)
	}
}

// owns reports whether a shard has a hash in one of its states.
func (w *world) owns(s *shard, in *modelState, h cluster.Hash) bool {
	return cluster.Owners{Founders: w.cluster.Shards, Moved: in.ranges}.Locate(h) == s.id
}

// ownerOf returns the founder of a hash that has no owner.
func (w *world) ownerOf(h cluster.Hash) *shard {
	if i := slices.IndexFunc(w.shards, func(s *shard) bool { return w.owns(s, s.newest(), h) }); i >= 0 {
		return w.shards[i]
	}
	return w.shards[cluster.Owners{Founders: w.cluster.Shards}.Locate(h)]
}

// ownedIn returns the partitions that a shard has in one of its states.
func (w *world) ownedIn(s *shard, in *modelState) [][]byte {
	if w.moveGap == 0 {
		return s.partitions
	}
	return slices.DeleteFunc(slices.Clone(w.moves.partitions), func(p []byte) bool { return !w.owns(s, in, cluster.HashOfBytes(p)) })
}

func (w *world) hasLostHistory() bool {
	return slices.ContainsFunc(w.shards, func(s *shard) bool { return len(s.lostIn) > 0 || s.beyond })
}

// forgetLostIDs lets the requests run again whose partition has come back to s without them.
func (w *world) forgetLostIDs(s *shard, in *modelState) {
	for i, r := range s.requests {
		if s.seqOf[i] != 0 && in.lastUse(requestID(i+1)) == nil && w.hasLostHistory() && w.owns(s, in, cluster.HashOfBytes(r.Partition)) {
			s.seqOf[i] = 0
		}
	}
}

// turnsAway reports whether a reply is a shard's word that it does not answer for the partition. It must be that if the state lacks it.
func (d *database) turnsAway(in *modelState, call *wire.Request, got *wire.Outcome) bool {
	if d.moveGap == 0 || in.ceded && got.Reason == wire.ReasonNotRestored {
		return false
	}
	doubted, owned := d.doubt != 0 && d.doubt != in.surveyed, d.owns(d.shard, in, cluster.HashOfBytes(call.Partition))
	if doubted && got.Reason != wire.ReasonOverloaded || !doubted && owned == (got.Reason == wire.ReasonMoved) {
		d.failf("%v gives a call in %s the outcome %+v, and shard %d owns it (%v) or is in doubt (%v)", d.peer, call.Partition, got, d.shard.id, owned, doubted)
	}
	return doubted || !owned
}

func (d *database) Configure(c *cluster.Config) {
	d.doubt = c.Doubt
	d.Shard.Configure(c)
}

func (d *database) BeginMove(r cluster.HashRange, to cluster.ShardID) error {
	// The repeat of an order that is being carried out orders nothing.
	idle := d.MoveStatus().Sending == nil
	err := d.Shard.BeginMove(r, to)
	if err == nil && idle {
		d.ordered = cluster.Ownership{HashRange: r, Shard: to}
	}
	return err
}

func (d *database) CancelMove() {
	sending := d.MoveStatus().Sending != nil
	if d.Shard.CancelMove(); sending && d.MoveStatus().Sending == nil {
		d.counts[CancelledMoves]++
	}
	d.ordered = cluster.Ownership{}
}

func (d *database) ExecuteMove(now store.Now) store.Proposal {
	x := d.beginEntry(&now)
	d.maybeEvict()
	p := d.Shard.ExecuteMove(now)
	entry, err := record.Describe(p.Payload)
	d.mustSucceed(err)
	for _, r := range entry.Records {
		if step, is := r.Record.(*record.Move); is {
			d.logf("executes %v", step)
			x.writes = append(x.writes, &write{version: r.Version, issuer: now.Issuer, ofMove: true})
			x.after.version, x.after.issuer = max(x.after.version, r.Version), now.Issuer
			d.followMove(x.after, &step.Message)
		}
	}
	if d.endEntry(x, &p); len(p.Payload) > 0 {
		d.shard.executed[p.Position].after.leapt = true
	}
	return p
}

func (d *database) followMove(s *modelState, m *move.Message) {
	name := [2]uint64{m.Nonce, uint64(m.Number)}
	switch m.Verb {
	case move.Offer:
		var offered changes.Settings
		offered.Decode(new(wire.NewDecoder(m.Body)))
		s.feed = s.feed || offered.On()
	case move.Drop:
		d.counts[DroppedCopies]++
	case move.Release:
		if d.ordered != (cluster.Ownership{HashRange: m.HashRange, Shard: m.To}) {
			d.failf("%v releases %v of shard %d, although that move was cancelled or never ordered", d.peer, m.HashRange, d.shard.id)
		}
		if s.frozen || d.moves.released[name] != nil {
			d.failf("%v releases %v of shard %d in a freeze, or twice", d.peer, m.HashRange, d.shard.id)
		}
		d.moves.released[name] = new(*s)
		d.moves.replaceRange(s, m.HashRange, m.To, new(modelState))
	case move.Acquire, move.Reclaim:
		d.moves.replaceRange(s, m.HashRange, d.shard.id, d.moves.released[name])
		s.version = max(s.version, d.moves.released[name].version)
		if d.counts[MovedRanges]++; len(m.Pending) > 0 {
			d.counts[MovedHolds]++
		}
		if m.Verb == move.Reclaim {
			d.mustHaveLost(m)
		}
	case move.Yield:
		if len((cluster.Owners{Founders: d.cluster.Shards, Moved: s.ranges}).RangesOf(d.shard.id, m.HashRange)) > 0 {
			d.mustHaveLost(m)
			d.moves.replaceRange(s, m.HashRange, m.To, new(modelState))
		}
	case move.Claim:
		if !d.owns(d.shard, s, m.First) {
			d.mustHaveLost(m)
			d.moves.replaceRange(s, m.HashRange, d.shard.id, new(modelState))
		}
	case move.Surveyed:
		s.surveyed = m.Doubt
		d.counts[Surveys]++
	}
}

func (d *database) mustHaveLost(m *move.Message) {
	if !d.hasLostHistory() {
		d.failf("%v logs a %v of %v in shard %d, and no shard has lost an entry", d.peer, m.Verb, m.HashRange, d.shard.id)
	}
}

// replaceRange gives s the partitions and IDs that another state has in a range.
func (mv *moves) replaceRange(s *modelState, r cluster.HashRange, owner cluster.ShardID, from *modelState) {
	s.ranges = s.ranges.With(cluster.Ownership{HashRange: r, Shard: owner})
	for _, p := range mv.partitions {
		if r.Has(cluster.HashOfBytes(p)) {
			s.setPartition(p, from.partitions[string(p)])
			s.settled = with(s.settled, string(p), from.settled[string(p)])
			s.applied = with(s.applied, string(p), from.applied[string(p)])
			if s.doors = with(s.doors, string(p), from.doors[string(p)]); from.isClosed(p) {
				mv.counts[MovedLocks]++
			}
		}
	}
	for i, request := range mv.shards[0].requests {
		if id := requestID(i + 1); s.lastUse(id) != from.lastUse(id) && r.Has(cluster.HashOfBytes(request.Partition)) {
			s.setVerdict(id, from.lastUse(id))
		}
	}
}

// checkOwners follows each commit that changes a shard's ranges, ends its doubt or opens an epoch.
func (mv *moves) checkOwners() {
	for _, p := range mv.partitions {
		owners := slices.DeleteFunc(slices.Clone(mv.shards), func(s *shard) bool {
			doubted := s.config.Doubt != 0 && s.config.Doubt != s.newest().surveyed
			// A shard that a rebuild has not heard of comes back only with another rebuild, and so in doubt.
			forgotten := s.config.Count == 0 && int(s.id) >= mv.cluster.Shards
			return doubted || forgotten || !mv.owns(s, s.newest(), cluster.HashOfBytes(p))
		})
		if len(owners) > 1 {
			mv.failf("shards %d and %d both own %s", owners[0].id, owners[1].id, p)
		}
	}
}

// unsettledMove returns a reason why moves are not yet at rest. All chains must be whole.
func (mv *moves) unsettledMove() error {
	if mv.moveGap == 0 {
		return nil
	}
	for _, s := range mv.shards {
		head := mv.process(s.config.Members[0].Peer).replica(s.id)
		if status := head.db.MoveStatus(); status.Sending != nil || status.Receiving != nil || status.Erasing || status.Surveying {
			return &shardError{mv.world, s, errMoving}
		}
	}
	for _, p := range mv.partitions {
		h := cluster.HashOfBytes(p)
		if s := mv.ownerOf(h); !mv.owns(s, s.newest(), h) {
			return fmt.Errorf("no shard owns %s", p)
		}
	}
	return nil
}

// openLostRanges is the operator's part, once the faults have stopped. A shard that opens one without a loss fails the run.
func (mv *moves) openLostRanges() {
	ownerless := func(p []byte) bool {
		s := mv.shardOf(p)
		return !mv.owns(s, s.newest(), cluster.HashOfBytes(p))
	}
	if mv.moveGap > 0 && slices.ContainsFunc(mv.partitions, ownerless) {
		for _, s := range mv.shards {
			mv.orderMove(s, server.MoveOrder{OpenLost: true})
		}
	}
}

// discardForfeits is the operator's part too.
func (mv *moves) discardForfeits() {
	for _, s := range mv.shards {
		if mv.moveGap == 0 || !s.config.Open {
			continue
		}
		if r := mv.byName[s.config.Members[0].Node].latest.replica(s.id); r != nil && r.hasSoundDatabase() && r.db.KeepsForfeited() {
			head := s.config.Members[0].Node
			mv.service.order(func(p *plan.Planner) (*state.Change, error) {
				return unlessRefused(p.Commands.DiscardRows(head, s.id)), nil
			})
		}
	}
}

// checkErased follows a flush of all that the database has applied.
func (d *database) checkErased(in *modelState) {
	if status := d.MoveStatus(); d.moveGap == 0 || status.Sending != nil || status.Receiving != nil || status.Erasing {
		return
	}
	for key := range d.medium.content.Range([]byte{byte(rows.Data)}, []byte{'o'}) {
		if p, _, _ := rows.SplitStored(key); !d.owns(d.shard, in, cluster.HashOfBytes(p)) {
			d.failf("%v has rows of %s left in shard %d", d.peer, p, d.shard.id)
		}
	}
}

// hintedOwners stands for a map that may be old.
func (p *process) hintedOwners() cluster.Owners {
	var tables []cluster.RangeTable
	for _, id := range slices.Sorted(maps.Keys(p.configs)) {
		tables = append(tables, p.configs[id].Ranges)
	}
	return cluster.Owners{Founders: p.cluster.Shards, Moved: cluster.Latest(tables)}
}
