package agent

import (
	"fmt"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/feed"
)

// checkOldLeader ends a node that would join a rolling upgrade of a cluster below release.Lowest. A later leader raises the level instead.
// Only a leader is sure to have applied an upgrade.
func (a *Agent) checkOldLeader(l *link, n *feed.Notice) error {
	runsBelow := n.Knows < release.Lowest || n.Knows == release.Lowest && n.Placed && n.Levels.InForce < release.Lowest
	if n.Leading == 0 || !runsBelow || a.levels().InForce >= release.Lowest {
		return nil
	}
	return fmt.Errorf("the member at %s has an older program, and the cluster is below level %d: %w", l.address, release.Lowest, release.ErrTooOld)
}
