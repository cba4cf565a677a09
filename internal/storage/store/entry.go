package store

import (
	"encoding/binary"
	"fmt"
	"time"

	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
)

// An entry's payload is empty, or a header and a list of records. See docs/formats-store.md.

// The first byte of a payload is its format.
const (
	untaggedFormat = 1
	taggedFormat   = 2
)

// hasLargeValues is a bit of the second byte in both formats. It spares the log a search of all other entries.
const (
	hasLargeValues = 0x80
	flagsAt        = 1
)

// lengthSize is that of the length before a Record's body, which is filled in once the body is written.
const lengthSize = 4

// entryHeader precedes an entry's records. At level 0 it has no time and no base.
type entryHeader struct {
	level release.Level
	// time is the shard's time at the entry.
	time ids.Millis
	// clock is the head's wall clock, which callers' IDs are more likely to follow. It guides caching and decides nothing.
	clock ids.Millis
	// base is the shard's version before the entry. Records count theirs from it.
	base wire.Version
}

// clockAt is never negative, since a header stores it without a sign.
func clockAt(wall time.Time) ids.Millis { return ids.Millis(max(wall.UnixMilli(), 0)) }

// append begins a payload.
func (h *entryHeader) append(b []byte) []byte {
	if h.level == release.Level0 {
		return appendUntaggedHeader(b, h.clock)
	}
	b = binary.AppendUvarint(append(b, taggedFormat, byte(h.level)), uint64(h.time))
	return binary.AppendUvarint(binary.AppendVarint(b, int64(h.clock-h.time)), uint64(h.base))
}

// appendTag begins a record. version is zero if it takes none.
func (h *entryHeader) appendTag(payload []byte, kind recordKind, version wire.Version) []byte {
	return binary.AppendUvarint(append(payload, byte(kind)), uint64(max(version, h.base)-h.base))
}

func (h *entryHeader) appendRecord(payload []byte, record Record, version wire.Version) []byte {
	if h.level == release.Level0 {
		return appendUntagged(payload, record)
	}
	payload = append(h.appendTag(payload, record.kind(), version), make([]byte, lengthSize)...)
	body := len(payload)
	payload = record.append(payload)
	binary.LittleEndian.PutUint32(payload[body-lengthSize:], uint32(len(payload)-body))
	return payload
}

// entryReader turns records into their effects. A head reads what it has just written, on its executed
// meta, and every replica reads it again on its applied one. So the two cannot differ.
type entryReader struct {
	entryHeader
	// meta is changed by each record.
	meta *meta
	rest wire.Decoder
	// implied has the records that an untagged header stands for. They come before the rest.
	implied []Record
	// On a head, noteIn keeps what it decodes of an entry that it executes, and copyFrom has that when it applies the entry.
	noteIn, copyFrom *decoded

	// These describe the last record. record is nil for a commit, which has its encoded ids.Record in id.
	record  Record
	version wire.Version
	id      []byte
	// loaded has the encoded rows that it adds beside its changes.
	loaded []byte
	// notes are for the change feed. So is label, which is set if the record applies a part of a commit over several partitions.
	notes []byte
	label cross.Label
	// decided is the label of a decision, and so of the next record.
	decided cross.Label

	// A trade over several partitions has four records of these kinds, so each is decoded in the place of the last.
	pendingRow pendingRow
	settlement settlement
	body       wire.Decoder

	// changes is where a Record adds its own.
	changes []change
	// swept is the highest Swept so far.
	swept wire.Deadline
	asks
}

// asks is what the records of an entry want done with the state at its end.
type asks struct {
	checksum bool
	// flush is for the sake of the space that it frees.
	flush bool
	// freeze ends a generation at this very entry.
	freeze bool
	// keep is the name of a cut.
	keep string
}

// LevelOf returns the level that an entry was written at.
func LevelOf(payload []byte) release.Level {
	if len(payload) < 2 || payload[0] != taggedFormat {
		return release.Level0
	}
	return release.Level(payload[1] &^ hasLargeValues)
}

// open reads the header of a payload that is not empty.
func (r *entryReader) open(payload []byte, m *meta) error {
	*r = entryReader{meta: m, rest: wire.NewDecoder(payload)}
	d := &r.rest
	format, second := d.Byte(), d.Byte()&^hasLargeValues
	switch format {
	case untaggedFormat:
		r.openUntagged(untaggedKind(second))
	case taggedFormat:
		if r.level = LevelOf(payload); r.level == release.Level0 || r.level > release.Highest {
			return fmt.Errorf("its level is %d, and this version knows tagged entries of levels 1 to %d", r.level, release.Highest)
		}
		r.time = decodeMillis(d)
		r.clock, r.base = r.time+ids.Millis(d.Varint()), wire.Version(d.Uvarint())
		m.earliest = m.earliestAt(r.level)
		m.level, m.time = max(m.level, r.level), max(m.time, r.time)
	default:
		return fmt.Errorf("its format is %d, and this version knows only formats %d and %d", format, untaggedFormat, taggedFormat)
	}
	return d.Err()
}

func (r *entryReader) more() bool { return r.rest.More() || len(r.implied) > 0 }

// next reads a record and appends its changes, which are all of one partition and point into the payload.
func (r *entryReader) next(changes []change) ([]change, error) {
	d := &r.rest
	r.record, r.version, r.loaded, r.notes, r.label, r.decided = nil, 0, nil, nil, r.decided, nil
	noted := false
	if len(r.implied) > 0 {
		r.record, r.implied = r.implied[0], r.implied[1:]
	} else if r.level > release.Level0 {
		kind := recordKind(d.Byte())
		kind, noted = kind&^hasNotes, kind&hasNotes != 0
		if step := d.Uvarint(); step > 0 {
			r.version = r.base + wire.Version(step)
		}
		if kind != kindCommit {
			if err := r.decodeRecord(kind); err != nil {
				return changes, err
			}
		}
	}
	if r.record == nil {
		changes = r.readCommit(changes)
	} else {
		r.changes = changes
		r.record.apply(r)
		changes, r.changes = r.changes, nil
	}
	if noted {
		r.notes = d.Bytes()
	}
	if r.meta.version = max(r.meta.version, r.version); r.label != nil {
		r.meta.feed.LastPart = r.meta.version
	}
	return changes, d.Err()
}

func (r *entryReader) decodeRecord(kind recordKind) error {
	traits, known := recordKinds[kind]
	if !known || traits.level > r.level {
		return fmt.Errorf("level %d has no record of kind %d", r.level, kind)
	}
	length := r.rest.Fixed(lengthSize)
	if length == nil {
		return wire.ErrMalformed
	}
	body := &r.body
	*body = wire.NewDecoder(r.rest.Fixed(uint64(binary.LittleEndian.Uint32(length))))
	switch kind {
	case kindPending:
		r.record = &r.pendingRow
	case kindSettlement:
		r.record = &r.settlement
	default:
		r.record = traits.blank()
	}
	if r.record.decode(body); r.rest.Err() != nil || body.More() || traits.versioned != (r.version != 0) {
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
