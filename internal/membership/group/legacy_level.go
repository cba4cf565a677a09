package group

import (
	"fmt"

	"example.com/catena/internal/base/protocol/release"
)

// checkOldMembers fails if this member would join a rolling upgrade of a cluster below release.Lowest.
// The members of release 0.7.0 know that level, but would let the cluster run below it.
func (q *inquiry) checkOldMembers() error {
	var level release.Level
	if charter := q.charter(); charter == nil || charter.Level >= release.Lowest {
		level = release.Lowest
	}
	for _, a := range q.known() {
		level = max(level, a.Pinned)
	}
	for _, a := range q.known() {
		// An old program on a pinned cluster stops by itself.
		if a.Knows <= release.Lowest && level < release.Lowest || a.Knows < release.Lowest && q.charter() == nil {
			return fmt.Errorf("the member at %s has an older program, and the cluster is below level %d: %w", a.Address, release.Lowest, release.ErrTooOld)
		}
	}
	return nil
}
