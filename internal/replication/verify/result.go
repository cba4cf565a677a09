// Package verify compares the replicas of a shard. The head appends an entry
// at which each member sums up its state, and collects the sums. A member that
// differs from a majority stops serving and is rebuilt.
package verify

import (
	"fmt"
	"strings"

	"example.com/catena/internal/base/protocol/cluster"
)

// Path is where a shard's head takes a POST, with the parameter "shard", and
// answers with a Result once the comparison is over.
const Path = "/admin/v1/verify"

// Result is one comparison.
type Result struct {
	Shard cluster.ShardID  `json:"shard"`
	At    cluster.Position `json:"position"`
	// Sums has each full member's checksum, in hex.
	Sums map[cluster.NodeName]string `json:"checksums"`
	// Equal says that all the checksums are the same.
	Equal bool `json:"equal"`
	// Condemned lists the members that were outvoted. If they differ and none is
	// listed, no checksum had a majority.
	Condemned []cluster.NodeName `json:"condemned,omitempty"`
}

// judge fills in the verdict from the sums of the given members.
func (r *Result) judge(members []cluster.Member) {
	votes := map[string]int{}
	for _, sum := range r.Sums {
		votes[sum]++
	}
	r.Equal = len(votes) == 1
	for sum, n := range votes {
		if 2*n <= len(members) {
			continue
		}
		for _, m := range members {
			if r.Sums[m.Node] != sum {
				r.Condemned = append(r.Condemned, m.Node)
			}
		}
	}
}

func (r *Result) String() string {
	switch {
	case r.Equal:
		return fmt.Sprintf("shard %d: %d replicas agree at %v", r.Shard, len(r.Sums), r.At)
	case len(r.Condemned) == 0:
		return fmt.Sprintf("shard %d: the replicas differ at %v, and none has a majority: %q", r.Shard, r.At, r.Sums)
	}
	return fmt.Sprintf("shard %d: %s differed at %v, and will be rebuilt", r.Shard, strings.Trim(fmt.Sprintf("%q", r.Condemned), "[]"), r.At)
}
