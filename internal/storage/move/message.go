package move

import (
	"encoding/binary"
	"fmt"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// Verb says what a message is for. The numbers are stored.
type Verb byte

// A source sends Offer, Piece, Acquire and Drop, and a target Refusal, Have, Acquired and Lacking. Ask and Table make a survey.
// A head logs those that change its state. The verbs from Release on are only logged.
const (
	Offer Verb = iota + 1
	Refusal
	Have
	Piece
	Acquire
	Acquired
	Lacking
	Drop
	Ask
	Table

	Release
	// Reclaim undoes a release whose target has lost its copy.
	Reclaim
	// Erase deletes rows of litter, and Erased ends the first Count ranges of it. Its Query is the number of its entry.
	Erase
	Erased
	// Surveyed ends a doubt. It is followed by a Claim for each range that the shard has, and a Yield for those that it has not.
	Surveyed
	Claim
	Yield
	// Reach raises State.Reach to its version.
	Reach
)

var verbNames = [...]string{
	"none", "offer", "refusal", "have", "piece", "acquire", "acquired", "lacking", "drop", "ask", "table",
	"release", "reclaim", "erase", "erased", "surveyed", "claim", "yield", "reach",
}

func (v Verb) String() string { return verbNames[v] }

// Message goes from one shard's head to another's, and may be lost, late or doubled.
type Message struct {
	Verb     Verb
	From, To cluster.ShardID
	cluster.HashRange
	// Nonce is the source's name for a move, and Number the target's version at which it began the copy.
	Nonce  uint64
	Number wire.Version
	// Count is the number of pieces that the copy has, or must have. In an Ask it is one if the sender has yet to end its doubt.
	Count uint64
	// Query is random. It ties a Lacking to its Acquire, and a Table to its Ask.
	Query uint64
	// Version, Time and Doubt are the sender's. In an Acquire the version is that of the release.
	Version wire.Version
	Time    int64
	Doubt   cluster.Epoch
	// Base is the sender's: see State.Base.
	Base wire.Version
	// Edge is that of the source's ID window. Calls that began before Earliest may have had their named IDs forgotten there.
	Edge, Earliest int64
	// Inherited is above every version that a restore has brought to the source. It is zero below level 2.
	Inherited wire.Version
	// Resumed, Lost and Copied are as in record.Carried, and zero below level 2.
	Resumed, Lost, Copied int64
	// Checked is too, and zero below level 3.
	Checked int64
	// Body has changes, or the feed's settings in an Offer, a text in a Refusal, and a Standing in a Table.
	Body []byte
	// Pending is a cross.Table.
	Pending []byte
}

// marker is a message's first byte. No message of package cross has it.
const marker = 0x20

// These are bits of an encoded verb.
const (
	hasInherited = 0x80
	hasResumed   = 0x40
	hasCopied    = 0x20
)

// checkedFollows is no verb. It comes before one, with the time in Checked.
const checkedFollows = 0x1f

// IsMessage tells an encoded message from one of package cross.
func IsMessage(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == marker }

// Append encodes m.
func (m *Message) Append(b []byte) []byte {
	if b = append(b, marker); m.Checked != 0 {
		b = binary.AppendUvarint(append(b, checkedFollows), uint64(m.Checked))
	}
	verbAt := len(b)
	if m.Inherited == 0 {
		b = append(b, byte(m.Verb))
	} else {
		b = binary.AppendUvarint(append(b, byte(m.Verb|hasInherited)), uint64(m.Inherited))
	}
	if m.Resumed != 0 || m.Lost != 0 {
		b[verbAt] |= hasResumed
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(m.Resumed)), uint64(m.Lost))
	}
	if m.Copied != 0 {
		b[verbAt] |= hasCopied
		b = binary.AppendUvarint(b, uint64(m.Copied))
	}
	for _, n := range [...]uint64{
		uint64(m.From), uint64(m.To), uint64(m.First), uint64(m.Last), m.Nonce, uint64(m.Number),
		m.Count, m.Query, uint64(m.Version), uint64(m.Time), uint64(m.Doubt), uint64(m.Edge), uint64(m.Base), uint64(m.Earliest),
	} {
		b = binary.AppendUvarint(b, n)
	}
	return wire.AppendBytes(wire.AppendBytes(b, m.Body), m.Pending)
}

// Decode reads a message, which points into the input.
func (m *Message) Decode(d *wire.Decoder) {
	first, verb := d.Byte(), Verb(d.Byte())
	var checked int64
	if verb == checkedFollows {
		checked, verb = int64(d.Uvarint()), Verb(d.Byte())
	}
	var inherited wire.Version
	if verb&hasInherited != 0 {
		verb, inherited = verb&^hasInherited, wire.Version(d.Uvarint())
	}
	var resumed, lost, copied int64
	if verb&hasResumed != 0 {
		verb, resumed, lost = verb&^hasResumed, int64(d.Uvarint()), int64(d.Uvarint())
	}
	if verb&hasCopied != 0 {
		verb, copied = verb&^hasCopied, int64(d.Uvarint())
	}
	from, to := d.Uvarint(), d.Uvarint()
	*m = Message{
		Verb: verb, From: cluster.ShardID(from), To: cluster.ShardID(to), HashRange: decodeRange(d), Nonce: d.Uvarint(), Number: wire.Version(d.Uvarint()),
		Count: d.Uvarint(), Query: d.Uvarint(), Version: wire.Version(d.Uvarint()), Time: int64(d.Uvarint()), Doubt: cluster.Epoch(d.Uvarint()),
		Edge: int64(d.Uvarint()), Base: wire.Version(d.Uvarint()), Earliest: int64(d.Uvarint()), Inherited: inherited, Body: d.Bytes(), Pending: d.Bytes(),
		Resumed: resumed, Lost: lost, Copied: copied, Checked: checked,
	}
	if first != marker || verb < Offer || verb > Reach || max(from, to) >= cluster.MaxShards || min(m.Time, m.Edge, m.Earliest, resumed, lost, copied, checked, int64(m.Version), int64(m.Base)) < 0 {
		m.Verb = 0
		d.Fail()
	}
}

func decodeRange(d *wire.Decoder) cluster.HashRange {
	r := cluster.HashRange{First: cluster.Hash(d.Uvarint()), Last: cluster.Hash(d.Uvarint())}
	if r.First > r.Last {
		d.Fail()
	}
	return r
}

// Answer returns a message about the same move, for m's sender.
func (m *Message) Answer(verb Verb) Message {
	return Message{Verb: verb, From: m.To, To: m.From, HashRange: m.HashRange, Nonce: m.Nonce, Number: m.Number, Count: m.Count, Query: m.Query}
}

// IsAbout reports whether two messages are about one copy. m may be nil.
func (m *Message) IsAbout(other *Message) bool {
	return m != nil && m.Nonce == other.Nonce && m.Number == other.Number
}

func (m *Message) String() string {
	if m.Verb == Refusal {
		return fmt.Sprintf("refusal from shard %d: %s", m.From, m.Body)
	}
	return fmt.Sprintf("%v from shard %d to %d of %v, number %d, count %d, version %d", m.Verb, m.From, m.To, m.HashRange, m.Number, m.Count, m.Version)
}

// Letter is an encoded message on its way out.
type Letter struct {
	To   cluster.ShardID
	Body []byte
	// Repeated says that the straight way to the other head may be cut.
	Repeated bool
}
