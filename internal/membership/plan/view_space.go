package plan

import (
	"cmp"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// space is what the leader knows of the room on a node's disk.
type space struct {
	disk cluster.Disk
	// copies are those that the node has, and promised those with the ones that it is yet to get. They count only while summed.
	copies, promised cluster.Copies
	summed           bool
	// passedOver says that the last balance denied the node a part of its share for want of room.
	passedOver bool
	forecasts  map[cluster.ShardID]forecast
}

// forecast is the room that a node was expected to have left when it last became a home of a shard.
// Sizes are only estimates, so without this memory the same wrong one would start the same copy for ever.
type forecast struct {
	room int64
	// misses counts the times in a row that the shard had to leave the node again for want of room.
	misses   int
	missedAt time.Duration
	// diskSize is that of the disk at the last miss. The misses say nothing of a larger one.
	diskSize int64
}

// missesLast ends that memory, since the cause may pass.
const missesLast = 10 * time.Minute

// outOfRoom reports whether the node's chains refuse growing writes.
func (n *node) outOfRoom() bool { return n.disk.State >= cluster.DiskFull }

func (n *node) lowOnRoom() bool { return n.disk.State >= cluster.DiskLow }

func (s *shard) fullNodes() []*node { return s.members[:len(s.record.Config.FullMembers())] }

// measure takes the shard's size from its full members. A new one may not have told of its copy yet.
func (s *shard) measure() {
	var size int64
	for _, n := range s.fullNodes() {
		size = max(size, n.disk.Shards[s.id])
	}
	s.size = cmp.Or(size, s.size)
}

// sizeOn returns the bytes that a full copy of s takes on n, or would.
func (s *shard) sizeOn(n *node) int64 {
	held := n.disk.Shards[s.id]
	if held > 0 && slices.Contains(s.fullNodes(), n) {
		return held
	}
	return max(held, s.size)
}

// expects reports whether n has or may be about to get a copy of s.
func (s *shard) expects(n *node) bool {
	return slices.Contains(s.home, n) || slices.Contains(s.members, n)
}

// forgetIncoming follows each change to the nodes that s expects.
func (s *shard) forgetIncoming() {
	for _, n := range slices.Concat(s.home, s.members) {
		n.summed = false
	}
}

// estimate judges n's disk with s and all the other copies that it has been promised, and returns
// the room that would be left. A stand-in's copy counts too, since it may have to fill its gap.
func (v *view) estimate(s *shard, n *node) (cluster.Fit, int64) {
	if !n.summed {
		n.copies, n.summed = n.disk.Copies(), true
		n.promised = n.copies
		for _, id := range n.shards {
			if other := v.shards[id]; other.expects(n) {
				n.promised = n.promised.With(n.disk.Shards[id], other.sizeOn(n))
			}
		}
	}
	then := n.promised
	if !s.expects(n) {
		then = then.With(n.disk.Shards[s.id], s.sizeOn(n))
	}
	return n.disk.Fit(n.copies, then)
}

// fit is the estimate, unless the node has refused the copy, or earlier misses speak against giving it one again.
// They do not count against a home node: the room that its own copy takes would have it dropped, and its return would follow.
func (v *view) fit(s *shard, n *node) cluster.Fit {
	if n.disk.Size == 0 {
		return cluster.Roomy
	}
	fit, room := v.estimate(s, n)
	if slices.Contains(n.disk.Refused, s.id) || !slices.Contains(s.home, n) && v.forecast(s, n).rulesOut(room, s.size, &n.disk) {
		return cluster.NoFit
	}
	return fit
}

// rulesOut reports whether an estimate that leaves so much room is no better than those that have missed. Once may have been chance.
func (f forecast) rulesOut(room, size int64, d *cluster.Disk) bool {
	if f.misses < 2 {
		return false
	}
	// A wrong size seldom explains more than a copy, its merge and the slack, and another program may have caused the rest.
	// Each further miss doubles that, so misses end whatever their cause.
	doubted := max(2*size+d.Slack, 1)
	for i := 2; i < f.misses && doubted < f.room; i++ {
		doubted *= 2
	}
	return room <= min(f.room, doubted)+d.Leeway()
}

func (v *view) forecast(s *shard, n *node) forecast {
	f := n.forecasts[s.id]
	if v.now >= f.missedAt+missesLast || n.disk.Size > f.diskSize+n.disk.Leeway() {
		f.misses = 0
	}
	return f
}

// noteForecasts precedes a change of s's home.
func (v *view) noteForecasts(s *shard, home []*node) {
	for _, n := range slices.Concat(s.home, home) {
		f := v.forecast(s, n)
		switch leaves := !slices.Contains(home, n); {
		case !slices.Contains(s.home, n):
			_, f.room = v.estimate(s, n)
		case leaves && n.inContact() && v.fit(s, n) >= cluster.Filling:
			f.misses, f.missedAt, f.diskSize = f.misses+1, v.now, n.disk.Size
		case leaves:
			delete(n.forecasts, s.id)
			continue
		}
		if n.forecasts == nil {
			n.forecasts = map[cluster.ShardID]forecast{}
		}
		n.forecasts[s.id] = f
	}
}

// stranded reports whether n's disk refuses writes, and has no room for the rest of s either.
func (s *shard) stranded(n *node) bool {
	return n.exhausted() || slices.Contains(n.disk.Refused, s.id) && n.disk.KeepsRefusing(s.size)
}

func (n *node) exhausted() bool { return n.disk.State == cluster.DiskExhausted }
