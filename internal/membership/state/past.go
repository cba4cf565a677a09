package state

import (
	"cmp"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// Past lists a shard's latest epochs and seals, oldest first. An older copy of the service issues numbers that it has
// issued before, so a memo is compared with what this service did under its number. It follows from the
// changes, so only snapshots carry it.
type Past []PastEpoch

// PastEpoch is what the service did under one number.
type PastEpoch struct {
	Epoch cluster.Epoch `json:"e"`
	// Sum stands for the members, and is zero for a seal.
	Sum    uint32 `json:"s,omitzero"`
	Opened bool   `json:"o,omitzero"`
}

// A shard's past has at most shardEpochs, and all together allEpochs, which bounds a snapshot.
const shardEpochs, allEpochs = 1 << 12, 1 << 18

// leadsTo reports whether p can be the past of a shard that is in this epoch.
func (p Past) leadsTo(e cluster.Epoch) bool {
	for _, m := range slices.Backward(p) {
		if m.Epoch > e || m.Epoch == 0 {
			return false
		}
		e = m.Epoch - 1
	}
	return true
}

// Find returns what p has of an epoch or nil, and whether p reaches back to it.
func (p Past) Find(e cluster.Epoch) (_ *PastEpoch, reaches bool) {
	i, found := slices.BinarySearchFunc(p, e, func(m PastEpoch, e cluster.Epoch) int { return cmp.Compare(m.Epoch, e) })
	if found {
		return &p[i], true
	}
	return nil, i > 0
}

// with returns p once c has been published, in a cluster of so many shards. It may change p.
func (p Past) with(c *cluster.Config, shards int) Past {
	if m, _ := p.Find(c.Epoch); m == nil && c.Epoch > 0 {
		p = append(p, PastEpoch{Epoch: c.Epoch, Sum: SumMembers(c.Members)})
	}
	if m, _ := p.Find(c.LastOpened()); m != nil {
		m.Opened = true
	}
	return p[max(len(p)-min(shardEpochs, allEpochs/shards+1), 0):]
}

// SumMembers returns PastEpoch.Sum for a chain. It needs no more than the runs and roles, since a run's ID is random.
func SumMembers(members []cluster.Member) (sum uint32) {
	for _, m := range members {
		sum = 31*sum + uint32(m.Run^m.Run>>32) + uint32(len(m.Role))
	}
	return sum
}

// Contradicted returns an epoch of which the memo knows something that this service never ordered, or zero.
func (p Past) Contradicted(m cluster.Memo) cluster.Epoch {
	for _, epoch := range [...]cluster.Epoch{m.Epoch, m.Sealed, m.Opened, m.Highest} {
		switch ours, reaches := p.Find(epoch); {
		case !reaches:
		case ours == nil, epoch == m.Epoch && ours.Sum != SumMembers(m.Members), epoch == m.Sealed && ours.Sum != 0, epoch == m.Opened && !ours.Opened:
			return epoch
		}
	}
	return 0
}
