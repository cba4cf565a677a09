package record

import (
	"encoding/binary"
	"fmt"
	"time"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/txn"
)

// An entry's payload is empty, or a header and a list of records. See internal/storage/store/FORMAT.md.

// The first byte of a payload is its format.
const (
	UntaggedFormat = 1
	TaggedFormat   = 2
)

// hasLargeValues is a bit of the second byte in both formats. It spares the log a search of all other entries.
const (
	hasLargeValues = 0x80
	FlagsAt        = 1
)

// lengthSize is that of the length before a Record's body, which is filled in once the body is written.
const lengthSize = 4

// Header precedes an entry's records. At level 0 it has no time and no base.
type Header struct {
	Level release.Level
	// Time is the shard's time at the entry.
	Time ids.Millis
	// Clock is the head's wall clock, which callers' IDs are more likely to follow. It guides caching and decides nothing.
	Clock ids.Millis
	// Base is the shard's version before the entry. Records count theirs from it.
	Base wire.Version
}

// ClockAt is never negative, since a header stores it without a sign.
func ClockAt(wall time.Time) ids.Millis { return ids.Millis(max(wall.UnixMilli(), 0)) }

// Append begins a payload.
func (h *Header) Append(b []byte) []byte {
	if h.Level == release.Level0 {
		return appendUntaggedHeader(b, h.Clock)
	}
	b = binary.AppendUvarint(append(b, TaggedFormat, byte(h.Level)), uint64(h.Time))
	return binary.AppendUvarint(binary.AppendVarint(b, int64(h.Clock-h.Time)), uint64(h.Base))
}

// appendTag begins a record. version is zero if it takes none.
func (h *Header) appendTag(payload []byte, kind recordKind, version wire.Version) []byte {
	return binary.AppendUvarint(append(payload, byte(kind)), uint64(max(version, h.Base)-h.Base))
}

// AppendRecord adds a record to a payload that begins with this header. version is zero if it takes none.
func (h *Header) AppendRecord(payload []byte, record Record, version wire.Version) []byte {
	if h.Level == release.Level0 {
		return appendUntagged(payload, record)
	}
	payload = append(h.appendTag(payload, record.kind(), version), make([]byte, lengthSize)...)
	body := len(payload)
	payload = record.append(payload)
	binary.LittleEndian.PutUint32(payload[body-lengthSize:], uint32(len(payload)-body))
	return payload
}

// Reader turns records into their effects. A head reads what it has just written, on its executed
// meta, and every replica reads it again on its applied one. So the two cannot differ.
type Reader struct {
	Header
	// meta is changed by each record.
	meta *Meta
	Rest wire.Decoder
	// implied has the records that an untagged header stands for. They come before the rest.
	implied []Record
	// On a head, NoteIn keeps what it decodes of an entry that it executes, and CopyFrom has that when it applies the entry.
	NoteIn, CopyFrom *Decoded

	// These describe the last record. Record is nil for a commit, which has its encoded ids.Record in id.
	Record  Record
	Version wire.Version
	ID      []byte
	// Loaded has the encoded rows that it adds beside its changes.
	Loaded []byte
	// notes are for the change feed. So is label, which is set if the record applies a part of a commit over several partitions.
	notes []byte
	label cross.Label
	// decided is the label of a decision, and so of the next record.
	decided cross.Label

	// A trade over several partitions has four records of these kinds, so each is decoded in the place of the last.
	pendingRow PendingRow
	settlement SettleHold
	fewWrites  [2]txn.Write
	body       wire.Decoder

	// changes is where a Record adds its own.
	changes []Change
	// Swept is the highest Swept so far.
	Swept wire.Deadline
	Asks
}

// Asks is what the records of an entry want done with the state at its end.
type Asks struct {
	Checksum bool
	// Flush is for the sake of the space that it frees.
	Flush bool
	// Freeze ends a memtable at this very entry.
	Freeze bool
	// Keep is the name of a cut.
	Keep string
}

// LevelOf returns the level that an entry was written at.
func LevelOf(payload []byte) release.Level {
	if len(payload) < 2 || payload[0] != TaggedFormat {
		return release.Level0
	}
	return release.Level(payload[1] &^ hasLargeValues)
}

// Open reads the header of a payload that is not empty.
func (r *Reader) Open(payload []byte, m *Meta) error {
	*r = Reader{meta: m, Rest: wire.NewDecoder(payload)}
	d := &r.Rest
	format, second := d.Byte(), d.Byte()&^hasLargeValues
	switch format {
	case UntaggedFormat:
		r.openUntagged(UntaggedKind(second))
	case TaggedFormat:
		if r.Level = LevelOf(payload); r.Level == release.Level0 || r.Level > release.Highest {
			return fmt.Errorf("its level is %d, and this version knows tagged entries of levels 1 to %d", r.Level, release.Highest)
		}
		r.Time = decodeMillis(d)
		r.Clock, r.Base = r.Time+ids.Millis(d.Varint()), wire.Version(d.Uvarint())
		m.Earliest = m.EarliestAt(r.Level)
		came := m.RowsCame()
		m.Level, m.Time = max(m.Level, r.Level), max(m.Time, r.Time)
		m.raiseGaps(Gaps{Came: came})
	default:
		return fmt.Errorf("its format is %d, and this version knows only formats %d and %d", format, UntaggedFormat, TaggedFormat)
	}
	return d.Err()
}

// More reports whether the entry has another record.
func (r *Reader) More() bool { return r.Rest.More() || len(r.implied) > 0 }

// Next reads a record and appends its changes, which are all of one partition and point into the payload.
func (r *Reader) Next(changes []Change) ([]Change, error) {
	d := &r.Rest
	r.Record, r.Version, r.Loaded, r.notes, r.label, r.decided = nil, 0, nil, nil, r.decided, nil
	noted := false
	if len(r.implied) > 0 {
		r.Record, r.implied = r.implied[0], r.implied[1:]
	} else if r.Level > release.Level0 {
		kind := recordKind(d.Byte())
		kind, noted = kind&^hasNotes, kind&hasNotes != 0
		if step := d.Uvarint(); step > 0 {
			r.Version = r.Base + wire.Version(step)
		}
		if kind != kindCommit {
			if err := r.decodeRecord(kind); err != nil {
				return changes, err
			}
		}
	}
	if r.Record == nil {
		changes = r.readCommit(changes)
	} else {
		r.changes = changes
		r.Record.apply(r)
		changes, r.changes = r.changes, nil
	}
	if noted {
		r.notes = d.Bytes()
	}
	if r.meta.Version = max(r.meta.Version, r.Version); r.label != nil {
		r.meta.Feed.LastPart = r.meta.Version
	}
	return changes, d.Err()
}

func (r *Reader) decodeRecord(kind recordKind) error {
	traits, known := Kinds[kind]
	if !known || traits.Level > r.Level {
		return fmt.Errorf("level %d has no record of kind %d", r.Level, kind)
	}
	length := r.Rest.Fixed(lengthSize)
	if length == nil {
		return wire.ErrMalformed
	}
	body := &r.body
	*body = wire.NewDecoder(r.Rest.Fixed(uint64(binary.LittleEndian.Uint32(length))))
	switch kind {
	case kindPending:
		r.Record = &r.pendingRow
	case kindSettlement:
		if r.Record = &r.settlement; r.settlement.Writes == nil {
			r.settlement.Writes = r.fewWrites[:0]
		}
	default:
		r.Record = traits.blank()
	}
	if r.Record.decode(body); r.Rest.Err() != nil || body.More() || traits.Versioned != (r.Version != 0) {
		body.Fail()
	}
	return body.Err()
}

func decodeMillis(d *wire.Decoder) ids.Millis {
	at := ids.Millis(d.Uvarint())
	if at < 0 {
		d.Fail()
	}
	return at
}

// An entry ends once it has passed FullEntry. So does one whose replies have, since they are kept until it commits.
// An entry names a transaction's partition once, and the tables in each row, so that counts too.
const FullEntry = 1 << 20
