package record

import (
	"errors"
	"time"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
)

// A step is a record that an operator's command sends to a head: a part of a restore, a Switch, or a SetFeed.
// It travels as the payload of an entry, from which the head makes its own. A nil step asks for an empty entry.

// EncodeStep uses the lowest level that has the record, so that older heads read what they can.
func EncodeStep(step Record, now time.Time) []byte { return EncodeStepIn(nil, step, now) }

// EncodeStepIn is EncodeStep into the space of a buffer.
func EncodeStepIn(room []byte, step Record, now time.Time) []byte {
	if step == nil {
		return nil
	}
	header := Header{Level: Kinds[step.kind()].Level, Clock: ClockAt(now)}
	if begin, ok := step.(*BeginRestore); ok && max(begin.Earliest, begin.Lost) != 0 {
		header.Level = release.Level1
	} else if s, ok := step.(*Switch); ok && s.Kind == NoteCessions {
		header.Level = release.Level3
	}
	var version wire.Version
	if Kinds[step.kind()].Versioned {
		// The head gives it its own.
		version = 1
	}
	return header.AppendRecord(header.Append(room[:0]), step, version)
}

// DecodeStep returns a record that ExecuteRecord can take, and that points into payload.
func DecodeStep(payload []byte) (Record, error) {
	if len(payload) == 0 {
		return nil, nil
	}
	var r Reader
	if err := r.Open(payload, new(Meta)); err != nil {
		return nil, err
	}
	if _, err := r.Next(nil); err != nil {
		return nil, err
	}
	if r.Record == nil || !Kinds[r.Record.kind()].step || r.More() {
		return nil, errors.New("it is not a step of a restore")
	}
	return r.Record, nil
}
