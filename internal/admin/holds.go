package admin

import (
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// oldHold is longer than a failover of the hold's home.
const oldHold = 2 * time.Second

// Holds is what a shard's head keeps for calls over several partitions. It names no partition, since any reader may see it.
type Holds struct {
	// Count is the parts that wait for their homes' word, and Decisions the commits that wait for their guests'.
	Count     int `json:"count"`
	Decisions int `json:"decisions"`
	// Oldest is how long this head has seen its oldest hold, whose home is on the shard Home.
	Oldest time.Duration   `json:"oldest_ns"`
	Home   cluster.ShardID `json:"home"`
	// Locks counts the partitions that a restore has closed.
	Locks int `json:"closed_partitions,omitzero"`
}

// Findings adds to those of the status what only the nodes know.
func (o *Overview) Findings() []string {
	var shards, homes, locked []cluster.ShardID
	var longest time.Duration
	for _, a := range o.Activity {
		for _, r := range a.Replicas {
			if r.Holds.Locks > 0 {
				locked = append(locked, r.Shard)
			}
			if r.Holds.Oldest >= oldHold {
				shards, homes, longest = append(shards, r.Shard), append(homes, r.Holds.Home), max(longest, r.Holds.Oldest)
			}
		}
	}
	findings := o.Status.Findings()
	if len(locked) > 0 {
		findings = append(findings, fmt.Sprintf("a restore has closed a partition of %s; if no such command is at work, `catena reopen` says what to do", nameShards(locked)))
	}
	if len(shards) == 0 {
		return findings
	}
	return append(findings, fmt.Sprintf("calls over several partitions have held keys of %s for up to %v, and wait for their homes on %s",
		nameShards(shards), longest.Round(time.Second), nameShards(homes)))
}

func nameShards(shards []cluster.ShardID) string {
	slices.Sort(shards)
	if shards = slices.Compact(shards); len(shards) == 1 {
		return "shard " + Some(shards)
	}
	return "shards " + Some(shards)
}
