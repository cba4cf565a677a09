package plan

import (
	"fmt"

	"example.com/catena/internal/base/protocol/cluster"
)

// checkRackName refuses a new rack whose name looks like that of a known one. A
// name that a listed node already has passes, so no cluster is locked out by its past.
func (j *Registrar) checkRackName(r *cluster.Registration) error {
	known := map[string]cluster.NodeName{}
	for _, n := range j.ring {
		switch {
		case n.record.Removed && n.session == 0 || n.Run == 0:
		case n.Rack == r.Rack:
			return nil
		case n.Node != r.Node && n.Rack != "":
			known[n.Rack] = n.Node
		}
	}
	alike := ""
	for rack := range known {
		if cluster.LookAlike(rack, r.Rack) {
			alike = max(alike, rack)
		}
	}
	if alike == "" {
		return nil
	}
	return fmt.Errorf("--rack is %q, and node %q is in rack %q; spell them alike if they are one rack, and less alike if they are two", r.Rack, known[alike], alike)
}
