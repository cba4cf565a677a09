package cross

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// Verb says what a message is for.
type Verb byte

// The verbs. A home sends Prepare, Commit and Abort, and a guest Vote and Done.
const (
	// Chore is never sent. See BeginChore.
	Chore Verb = iota
	Prepare
	Vote
	Commit
	Abort
	Done
	// erasedPrepare is how a Prepare with a Past.Erased is encoded.
	erasedPrepare
)

// Past is what a home tells its guests of the earlier uses of a call's name. The store has the rule for their traces.
type Past struct {
	// Erased needs level 2. The traces of the calls that began before it no longer count.
	Erased int64
	// JustEnded says that a use has ended in the minute before the call began. Release 0.7.0 ignores it.
	JustEnded bool
}

// Message goes from one partition to another, whichever heads have them. It may be lost, late or doubled.
type Message struct {
	Verb Verb
	// Urgent says of a vote that an older call waits for its hold.
	Urgent bool
	// Repeated says that it is sent again, or answers one that is. The straight way to the other head may be cut.
	Repeated bool
	// Forwarded says that a former owner of To has passed it on. It needs level 2.
	Forwarded bool
	// Unheld says of a vote that it has no hold, and of a Prepare that it asks again after such a vote. See unheld.go.
	Unheld bool
	// Time is the sending shard's, in milliseconds. The receiver's does not stay below it.
	Time     int64
	To, From []byte
	Name     Name
	// Voucher is zero in the Vote of a guest that takes no hold, and in an Abort for a Prepare that has had no vote.
	Voucher wire.Version

	// These three are for a Prepare. Share is the bytes of reply after which the scans of a read end, or a commit's Hold.Room.
	Age   Age
	Share int
	Label Label
	// Past is for a Prepare too.
	Past Past
	// ReplySize needs level 2. In a Prepare it is the longest reply that the vote may have, or zero for any.
	// In a Vote it is the length of a reply that is left out for that. See replies.go.
	ReplySize int
	// Leaders is for a Vote. It has the name and the voucher of each hold that this one follows.
	Leaders []byte
	// Body is the part's request in a Prepare, its reply in a Vote, and the moved values in a Commit.
	// A Vote has none if its head has inherited the hold.
	Body []byte

	// keepsOrder says that it must not overtake an earlier one. It is not encoded.
	keepsOrder bool
}

// These share the first byte with the verb.
const (
	urgentBit    = 0x80 // of a Vote
	justEndedBit = 0x80 // of a Prepare
	repeatedBit  = 0x40
	unheldBit    = 0x20
	forwardedBit = 0x10
	sizeBit      = 0x08
	verbBits     = sizeBit - 1
)

// VerbOf returns that of an encoded message, or zero if it has none that is known.
func VerbOf(message []byte) Verb {
	if len(message) == 0 || Verb(message[0]&verbBits) > erasedPrepare {
		return 0
	} else if Verb(message[0]&verbBits) == erasedPrepare {
		return Prepare
	}
	return Verb(message[0] & verbBits)
}

// Append encodes m.
func (m *Message) Append(b []byte) []byte {
	first := byte(m.Verb)
	if m.Past.Erased != 0 {
		first = byte(erasedPrepare)
	}
	if m.Urgent {
		first |= urgentBit
	}
	if m.Past.JustEnded {
		first |= justEndedBit
	}
	if m.Repeated {
		first |= repeatedBit
	}
	if m.Forwarded {
		first |= forwardedBit
	}
	if m.Unheld {
		first |= unheldBit
	}
	if m.ReplySize > 0 {
		b = appendUvarint(append(b, first|sizeBit), m.ReplySize)
	} else {
		b = append(b, first)
	}
	b = wire.AppendBytes(wire.AppendBytes(appendVarint(b, m.Time), m.To), m.From)
	if b = appendUvarint(append(b, m.Name[:]...), m.Voucher); m.Verb == Prepare {
		b = wire.AppendBytes(appendUvarint(appendVarint(b, m.Age), m.Share), m.Label)
	} else if m.Verb == Vote {
		b = wire.AppendBytes(b, m.Leaders)
	}
	if m.Past.Erased != 0 {
		b = appendVarint(b, m.Past.Erased)
	}
	return append(b, m.Body...)
}

// Decode reads a message, which points into b.
func (m *Message) Decode(b []byte) error {
	d := wire.NewDecoder(b)
	first, size := d.Byte(), 0
	if first&sizeBit != 0 {
		size = int(min(d.Uvarint(), wire.MaxMessage))
	}
	*m = Message{
		Verb: VerbOf(b), Urgent: VerbOf(b) != Prepare && first&urgentBit != 0, Repeated: first&repeatedBit != 0, Unheld: first&unheldBit != 0, Forwarded: first&forwardedBit != 0,
		ReplySize: size, Time: d.Varint(), To: DecodePartition(&d), From: DecodePartition(&d), Name: decodeName(&d), Voucher: wire.Version(d.Uvarint()),
	}
	if m.Verb == Prepare {
		m.Age, m.Share, m.Label = Age(d.Varint()), int(min(d.Uvarint(), wire.MaxMessage)), DecodeLabel(&d)
		m.Past.JustEnded = first&justEndedBit != 0
	} else if m.Verb == Vote {
		m.Leaders = d.Bytes()
	}
	if Verb(first&verbBits) == erasedPrepare {
		m.Past.Erased = d.Varint()
	}
	m.Body = d.Rest()
	if m.Verb == Chore || m.Verb == Prepare && len(m.Body) == 0 || m.Verb == Commit && !wellFormed(m.Body) {
		d.Fail()
	}
	return d.Err()
}

// Letter is an encoded message on its way out.
type Letter struct {
	To   cluster.Hash
	Body []byte
	// Repeated is the message's.
	Repeated bool
	// Unhurried says that no call waits for it.
	Unhurried bool
	// vote is set if it may be taken back.
	vote *whereabouts
	// keepsOrder is the message's. entrusted is set by Outbox.Entrust.
	keepsOrder, entrusted bool
}

// answer returns a message that goes back the way that m has come.
func (m *Message) answer(verb Verb, body []byte) *Message {
	return &Message{Verb: verb, Repeated: m.Repeated, To: m.From, From: m.To, Name: m.Name, Voucher: m.Voucher, Body: body}
}

// chunkSize is that of the blocks from which letters are cut.
const chunkSize = 4 << 10

// appendLetter makes room for those of the next few entries too.
func appendLetter(letters []Letter, l Letter) []Letter {
	const few = 32
	if len(letters) == cap(letters) {
		letters = slices.Grow(letters, few)
	}
	if letters = append(letters, l); len(l.Body) > chunkSize {
		// Later letters must not keep it in memory.
		return slices.Clip(letters)
	}
	return letters
}

// send posts a message, which r repeats unless it is nil.
func (h *Head) send(m *Message, r *repeater) {
	const usualSize = 256
	if cap(h.chunk) < usualSize {
		h.chunk = make([]byte, 0, chunkSize)
	}
	if m.Time = h.time; r != nil {
		m.Repeated, *r = r.sent, repeater{h.arrival(m, r.copies) + h.patience(), true, min(r.copies+1, mostCopies)}
	}
	letter := Letter{To: cluster.HashOfBytes(m.To), Body: m.Append(h.chunk), Repeated: m.Repeated, Unhurried: m.Verb == Done, keepsOrder: m.keepsOrder}
	if size := len(letter.Body); size <= cap(h.chunk) {
		h.chunk = letter.Body[size:]
	}
	if m.Verb == Prepare && !m.Unheld {
		h.mail.Now = appendLetter(h.mail.Now, letter)
	} else {
		h.mail.Committed.letters = appendLetter(h.mail.Committed.letters, letter)
	}
}
