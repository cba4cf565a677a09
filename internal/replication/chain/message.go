package chain

import (
	"encoding/binary"
	"fmt"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
)

// Kind says what a message is for, and which of its fields count.
type Kind byte

// The kinds of message.
const (
	// KindEntries goes to the successor: Payloads, numbered from First, with Mark,
	// Floor, Commit, WantReceipt, and Table if the successor may lack it.
	KindEntries Kind = iota + 1
	// KindResend asks the predecessor to go on from First. Zero asks for the table.
	KindResend
	// KindReceipt tells the predecessor that First is the next entry needed, and
	// that those up to Mark are synced.
	KindReceipt
	// KindReturn hands the last joiner's Mark and Floor back to the tail.
	KindReturn
	// KindQuery asks a member for an ack that repeats Round.
	KindQuery
	// KindAck confirms the epoch for Round. The tail's also gives Commit and Floor.
	KindAck
)

// Message is what one member tells another. The transport adds the shard and the sender.
type Message struct {
	Kind  Kind
	Epoch cluster.Epoch

	Table       cluster.EpochTable
	First       cluster.Seq
	Payloads    [][]byte
	WantReceipt bool

	Mark, Floor, Commit cluster.Seq
	Round               ReadRound

	// Unhurried says that no call waits for the message. It is not encoded.
	Unhurried bool
}

// The first byte holds the version, a flag and the kind.
const (
	messageVersion = 1
	versionShift   = 4
	receiptBit     = 1 << 3
	kindMask       = receiptBit - 1
)

const (
	maxPayloads = 4096
	// maxSeq keeps arithmetic on decoded numbers from overflowing.
	maxSeq = 1 << 62
)

// Append encodes m.
func (m *Message) Append(b []byte) []byte {
	first := messageVersion<<versionShift | byte(m.Kind)
	if m.WantReceipt {
		first |= receiptBit
	}
	b = binary.AppendUvarint(append(b, first), uint64(m.Epoch))
	switch m.Kind {
	case KindEntries:
		b = appendSeqs(b, m.First, m.Mark, m.Floor, m.Commit)
		b = binary.AppendUvarint(b, uint64(len(m.Table)))
		for _, opening := range m.Table {
			b = appendSeqs(binary.AppendUvarint(b, uint64(opening.Epoch)), opening.Seq)
		}
		for _, payload := range m.Payloads {
			b = wire.AppendBytes(b, payload)
		}
	case KindResend:
		b = appendSeqs(b, m.First)
	case KindReceipt:
		b = appendSeqs(b, m.First, m.Mark)
	case KindReturn:
		b = appendSeqs(b, m.Mark, m.Floor)
	case KindQuery:
		b = binary.AppendUvarint(b, uint64(m.Round))
	case KindAck:
		b = appendSeqs(binary.AppendUvarint(b, uint64(m.Round)), m.Commit, m.Floor)
	}
	return b
}

func appendSeqs(b []byte, seqs ...cluster.Seq) []byte {
	for _, seq := range seqs {
		b = binary.AppendUvarint(b, uint64(seq))
	}
	return b
}

// Decode reads a message into m, reusing its slices. The payloads point into b.
func (m *Message) Decode(b []byte) error {
	d := wire.NewDecoder(b)
	first := d.Byte()
	if version := first >> versionShift; version != messageVersion && d.Err() == nil {
		return fmt.Errorf("the replication message has version %d, and this program knows only version %d", version, messageVersion)
	}
	clear(m.Payloads)
	*m = Message{
		Kind: Kind(first & kindMask), WantReceipt: first&receiptBit != 0, Epoch: cluster.Epoch(d.Uvarint()),
		Table: m.Table[:0], Payloads: m.Payloads[:0],
	}
	switch m.Kind {
	case KindEntries:
		m.First, m.Mark, m.Floor, m.Commit = decodeSeq(&d), decodeSeq(&d), decodeSeq(&d), decodeSeq(&d)
		m.decodeTable(&d)
		for d.More() && len(m.Payloads) < maxPayloads {
			m.Payloads = append(m.Payloads, d.Bytes())
		}
	case KindResend:
		m.First = decodeSeq(&d)
	case KindReceipt:
		m.First, m.Mark = decodeSeq(&d), decodeSeq(&d)
	case KindReturn:
		m.Mark, m.Floor = decodeSeq(&d), decodeSeq(&d)
	case KindQuery:
		m.Round = ReadRound(d.Uvarint())
	case KindAck:
		m.Round, m.Commit, m.Floor = ReadRound(d.Uvarint()), decodeSeq(&d), decodeSeq(&d)
	default:
		d.Fail()
	}
	if d.More() {
		d.Fail()
	}
	return d.Err()
}

func (m *Message) decodeTable(d *wire.Decoder) {
	var previous cluster.Position
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		opening := cluster.Position{Epoch: cluster.Epoch(d.Uvarint()), Seq: decodeSeq(d)}
		if opening.Epoch <= previous.Epoch || opening.Seq <= previous.Seq {
			d.Fail()
		}
		m.Table, previous = append(m.Table, opening), opening
	}
}

func decodeSeq(d *wire.Decoder) cluster.Seq {
	seq := d.Uvarint()
	if seq > maxSeq {
		d.Fail()
	}
	return cluster.Seq(seq)
}
