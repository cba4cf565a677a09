package front

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
)

// ClientOf returns the client that has made a call.
func ClientOf(call *store.Call) *Client { return call.Origin.(*Client) }

// Behind reports whether the answers that the client has not read have their part of the
// memory. It then gets no more results of short reads, and its further calls are left unread.
func (c *Client) Behind() bool {
	unread := c.sender.Backlog()
	return unread >= wire.Large && unread > c.server.node.Ledger.Reads.Free()/4
}

// Gone reports whether the connection has ended.
func (c *Client) Gone() bool { return c.sender.Closed() }

// WantsElsewhere reports whether the client would rather ask again on its connection for long answers than get a reply of this size.
func (c *Client) WantsElsewhere(size int) bool {
	return c.wantsShort && size > wire.Short && size+c.sender.Backlog() >= wire.Large
}

// AnswerLarge sends a reply in a frame of its own. The call's memory stays reserved until that is written.
func (c *Client) AnswerLarge(shard cluster.ShardID, call *store.Call, reply []byte) {
	c.send(shard, 1, func(b []byte) []byte { return wire.AppendAnswer(b, call.Tag, reply) })
	c.sender.Adopt(call.Lease())
}

// Tell sends a notice, which answers no call.
func (c *Client) Tell(shard cluster.ShardID, tag wire.Tag, notice []byte) {
	c.send(shard, 0, func(b []byte) []byte { return wire.AppendAnswer(b, tag, notice) })
}
