package plan

import (
	"fmt"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// whyNoRoom describes a disk that is at least low.
func whyNoRoom(d *cluster.Disk) string {
	switch d.State {
	case cluster.DiskExhausted:
		return "its disk is full and its reserve is used up: free some space on it"
	case cluster.DiskFull, cluster.DiskOverfull:
		return "its disk is full"
	}
	return "its disk is low on room"
}

// explainRefusals names the nodes that should copy the shard, and cannot.
func (s *shard) explainRefusals(e *Explanation) {
	for _, n := range s.named {
		if s.expects(n) && !slices.Contains(s.fullNodes(), n) && slices.Contains(n.disk.Refused, s.id) {
			e.note("%s has no room for a copy of %s: add space or a node", n.Node, sizeText(s.sizeOn(n)))
		}
	}
}

// sizeText rounds up to whole MiB.
func sizeText(bytes int64) string { return fmt.Sprintf("%d MiB", (bytes+1<<20-1)>>20) }

// noteNoRoom names the full disks that a recovery waits for, and reports whether that is all
// to be said. Their data is still there, so nobody may be told to accept its loss.
func (e *Explanation) noteNoRoom(t *tally, absent []*node) bool {
	waiting := slices.DeleteFunc(slices.Clone(absent), func(n *node) bool { return !n.outOfRoom() })
	if len(waiting) > 0 {
		e.note("the disk of %s is full: free some space on it, and start the node if it is down", e.waitFor(waiting...))
	}
	// A node that is merely silent may have died with a full disk, and the usual advice on silent nodes holds.
	inContact := slices.ContainsFunc(waiting, func(n *node) bool { return n.inContact() })
	return inContact || len(waiting) > 0 && (len(t.silent) == 0 || t.survivor)
}
