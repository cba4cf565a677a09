package admin

import (
	"context"
	"fmt"

	"example.com/catena/internal/base/protocol/cluster"
)

// RebuildNeed describes a membership service that orders nothing, because the nodes know more than it does.
type RebuildNeed struct {
	Reason string `json:"reason"`
	// Reported lists the nodes that ask for a rebuild, and Absent the others that their folders name.
	Reported []cluster.NodeName `json:"reported"`
	Absent   []cluster.NodeName `json:"absent,omitempty"`
	// Closed lists, sorted, the shards that the service may have recovered from older folders. Those chains serve no call.
	Closed []cluster.ShardID `json:"closed,omitempty"`
}

// Rebuild makes the membership service's state anew from the nodes' folders. Of
// so many nodes, each must have reported, or be stopped, or have lost its disk for good.
func (c *Client) Rebuild(ctx context.Context, nodes int, stopped, destroyed []cluster.NodeName) error {
	return c.Call(ctx, RebuildPath, Request{Nodes: nodes, Stopped: stopped, Destroyed: destroyed})
}

func (f *findings) rebuild(need *RebuildNeed) {
	f.add("the membership service orders nothing until it is rebuilt, since " + need.Reason)
	if len(need.Reported) == 0 {
		f.add("no node has reported yet")
	} else {
		f.add(fmt.Sprintf("nodes that have reported: %d (%s)", len(need.Reported), Some(need.Reported)))
	}
	if len(need.Absent) > 0 {
		f.add(fmt.Sprintf("nodes that their folders name, but that have not reported: %d (%s)", len(need.Absent), Some(need.Absent)))
	}
	f.add("start every node that has its folder, and make sure that all other nodes and all earlier members are stopped. Then run `catena rebuild-membership --nodes N`, " +
		"where N is how many nodes the cluster had, and name each absent node with --stopped, or with --destroyed if its disk is gone for good")
}
