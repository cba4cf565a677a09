package plan

import (
	"slices"

	"example.com/catena/internal/base/release"
)

// noteLoss tells the next head if only an operator's word says that its history is whole.
func (p *Planner) noteLoss(r *ShardRecord, t *tally) {
	excused := len(r.Without) > 0 || slices.ContainsFunc(p.nodesOf(r.LastOpen), (*node).gone)
	if (r.AcceptLoss || excused && !t.survivor) && p.state.Level() >= release.Level2 {
		r.Config.LostIn = r.Config.Era
	}
}
