package chain

import (
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// Kind says what a message is for, and which of its fields count.
type Kind byte

// The kinds of message.
const (
	// KindEntries goes to the successor: Payloads, numbered from First, with Sums, Mark,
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
	// Sums is empty, or has that of each payload. It needs release.Level3.
	Sums []cluster.EntrySum

	Mark, Floor, Commit cluster.Seq
	Round               ReadRound

	// Unhurried says that no call waits for the message. It is not encoded.
	Unhurried bool
}

// The first byte holds the version, a flag and the kind.
const (
	messageVersion = 1
	// summedVersion has a sum before each payload, XOR the low half of the entry's number, which is so checked too.
	summedVersion = 2
	versionShift  = 4
	receiptBit    = 1 << 3
	kindMask      = receiptBit - 1
)

const (
	maxPayloads = 4096
	// maxSeq keeps arithmetic on decoded numbers from overflowing.
	maxSeq = 1 << 62
)

// Append encodes m.
func (m *Message) Append(b []byte) []byte {
	first := messageVersion<<versionShift | byte(m.Kind)
	if len(m.Sums) > 0 {
		first = summedVersion<<versionShift | byte(m.Kind)
	}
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
		b = slices.Grow(b, m.roomForPayloads())
		for i, payload := range m.Payloads {
			if len(m.Sums) > 0 {
				b = binary.LittleEndian.AppendUint32(b, uint32(m.Sums[i])^m.lowNumber(i))
			}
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

// roomForPayloads spares the frame a growth by quarters, which leaves four times its size in garbage.
func (m *Message) roomForPayloads() (bytes int) {
	const sumAndLength = 4 + binary.MaxVarintLen32
	for _, payload := range m.Payloads {
		bytes += sumAndLength + len(payload)
	}
	return bytes
}

func (m *Message) lowNumber(i int) uint32 { return uint32(m.First) + uint32(i) }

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
	version := first >> versionShift
	if version != messageVersion && version != summedVersion && d.Err() == nil {
		return fmt.Errorf("the replication message has version %d, and this program knows only versions %d and %d", version, messageVersion, summedVersion)
	}
	clear(m.Payloads)
	*m = Message{
		Kind: Kind(first & kindMask), WantReceipt: first&receiptBit != 0, Epoch: cluster.Epoch(d.Uvarint()),
		Table: m.Table[:0], Payloads: m.Payloads[:0], Sums: m.Sums[:0],
	}
	switch m.Kind {
	case KindEntries:
		m.First, m.Mark, m.Floor, m.Commit = decodeSeq(&d), decodeSeq(&d), decodeSeq(&d), decodeSeq(&d)
		m.decodeTable(&d)
		for d.More() && len(m.Payloads) < maxPayloads {
			if version == summedVersion {
				if sum := d.Fixed(4); d.Err() == nil {
					m.Sums = append(m.Sums, cluster.EntrySum(binary.LittleEndian.Uint32(sum)^m.lowNumber(len(m.Sums))))
				}
			}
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
