package plan

import (
	"cmp"
	"slices"

	"example.com/catena/internal/base/cluster"
)

// past lists a shard's latest epochs and seals, oldest first. An older copy of the service issues numbers that it has
// issued before, so a memo is compared with what this service did under its number. It follows from the
// changes, so only snapshots carry it.
type past []mark

type mark struct {
	Epoch cluster.Epoch `json:"e"`
	// Sum stands for the members, and is zero for a seal.
	Sum    uint32 `json:"s,omitzero"`
	Opened bool   `json:"o,omitzero"`
}

// A shard's past has at most shardMarks, and all together allMarks, which bounds a snapshot.
const shardMarks, allMarks = 1 << 12, 1 << 18

// leadsTo reports whether p can be the past of a shard that is in this epoch.
func (p past) leadsTo(e cluster.Epoch) bool {
	for _, m := range slices.Backward(p) {
		if m.Epoch > e || m.Epoch == 0 {
			return false
		}
		e = m.Epoch - 1
	}
	return true
}

// find returns an epoch's mark or nil, and whether p reaches back to it.
func (p past) find(e cluster.Epoch) (_ *mark, reaches bool) {
	i, found := slices.BinarySearchFunc(p, e, func(m mark, e cluster.Epoch) int { return cmp.Compare(m.Epoch, e) })
	if found {
		return &p[i], true
	}
	return nil, i > 0
}

// with returns p once c has been published, in a cluster of so many shards. It may change p.
func (p past) with(c *cluster.Config, shards int) past {
	if m, _ := p.find(c.Epoch); m == nil && c.Epoch > 0 {
		p = append(p, mark{Epoch: c.Epoch, Sum: sumMembers(c.Members)})
	}
	if m, _ := p.find(c.LastOpened()); m != nil {
		m.Opened = true
	}
	return p[max(len(p)-min(shardMarks, allMarks/shards+1), 0):]
}

// sumMembers needs no more than the runs and roles, since a run's ID is random.
func sumMembers(members []cluster.Member) (sum uint32) {
	for _, m := range members {
		sum = 31*sum + uint32(m.Run^m.Run>>32) + uint32(len(m.Role))
	}
	return sum
}

// contradicted returns an epoch of which the memo knows something that this service never ordered, or zero.
func (p past) contradicted(m cluster.Memo) cluster.Epoch {
	for _, epoch := range [...]cluster.Epoch{m.Epoch, m.Sealed, m.Opened, m.Highest} {
		switch ours, reaches := p.find(epoch); {
		case !reaches:
		case ours == nil, epoch == m.Epoch && ours.Sum != sumMembers(m.Members), epoch == m.Sealed && ours.Sum != 0, epoch == m.Opened && !ours.Opened:
			return epoch
		}
	}
	return 0
}
