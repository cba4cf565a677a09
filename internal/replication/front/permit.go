package front

import (
	"unsafe"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
)

// RoleFor returns the role that a call needs. A new kind needs an admin, and so is audited, until it has a case of its own.
func RoleFor(kind wire.Kind) transport.Role {
	switch kind {
	case wire.KindRead:
		return transport.Reader
	case wire.KindCommit, wire.KindUpdate, wire.KindResolve, wire.KindPeek:
		return transport.Writer
	}
	return transport.Admin
}

// permit returns why the client may not make a request, or nil. It needs the same role in every partition that it names.
func (c *Client) permit(request []byte) error {
	need := RoleFor(wire.KindOf(request))
	for partition := range wire.PartitionsOf(request) {
		if err := c.caller.Require(need, unsafe.String(unsafe.SliceData(partition), len(partition))); err != nil {
			return err
		}
	}
	if c.mayBeOldCommand(request) {
		return c.maps.Level().Admits(release.Highest - c.levelsBehind)
	}
	return nil
}

// mayBeOldCommand may be asked of a frame's first call, since a command edits IDs over connections that carry nothing else.
func (c *Client) mayBeOldCommand(request []byte) bool {
	return c.levelsBehind > 0 && wire.KindOf(request).EditsID()
}

var _ store.Asker = (*Client)(nil)

// Sight implements store.Asker.
func (c *Client) Sight() wire.Sight { return c.caller.Sight() }

// Caller returns who the client is.
func (c *Client) Caller() *transport.Caller { return &c.caller }

// deniedBriefly keeps the answers to a frame from being many times its size.
var deniedBriefly = denial("the certificate does not allow this")

func denial(message string) []byte {
	return (&wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonBadRequest, Message: message}).Append(nil)
}

// keepPermitted answers the calls of a frame that the client may not make, and moves the others to its
// start. It returns those, or none of a frame that is malformed or mixes reads and writes, which ends the connection.
func (c *Client) keepPermitted(shard cluster.ShardID, body []byte, reads bool) []byte {
	var denials []byte
	kept := body[:0]
	for rest := body; len(rest) > 0; {
		d := wire.NewDecoder(rest)
		tag, _, request := wire.DecodeCall(&d)
		if d.Err() != nil || IsRead(request) != reads {
			c.hangUp()
			return nil
		}
		call := rest[:len(rest)-len(d.Rest())]
		switch err := c.permit(request); {
		case err == nil:
			kept = append(kept, call...)
		case len(denials) < wire.Large:
			denials = wire.AppendAnswer(denials, tag, denial(err.Error()))
		default:
			denials = wire.AppendAnswer(denials, tag, deniedBriefly)
		}
		rest = rest[len(call):]
	}
	if len(denials) > 0 {
		answers := denials
		c.send(shard, 0, func(b []byte) []byte { return append(b, answers...) })
	}
	return kept
}
