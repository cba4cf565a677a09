package front

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
)

// Maps is what a node tells its clients about the cluster.
type Maps struct {
	// NodesSince returns the reply for wire.NodesTag.
	NodesSince func() uint64
	// Changes returns the reply for wire.MapTag.
	Changes func(since cluster.MapVersion) []byte
	// Level returns the one in force.
	Level func() release.Level
}

// answerMap takes a frame for wire.MapShard. A client asks one question at a time, and any further one is ignored.
func (c *Client) answerMap(question []byte) {
	if c.askedForMap.Swap(true) {
		return
	}
	since := cluster.MapVersion(new(wire.NewDecoder(question)).Uvarint())
	go func() {
		changes := c.maps.Changes(since)
		c.askedForMap.Store(false)
		c.sender.Send(0, func(b []byte) []byte { return wire.AppendAnswer(b, wire.MapTag, changes) })
	}()
}
