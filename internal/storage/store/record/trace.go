package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
)

// TraceVerdict is one that no call leaves. In the trace of a named ID it is followed by when its call began, and a time by which the ID ends.
var TraceVerdict = AppendVerdict(nil, &wire.Request{Kind: wire.KindUpdate}, &wire.Outcome{Status: wire.TooOld})

// IsTrace reports whether the row is the trace of a named ID.
func (r *Row) IsTrace() bool {
	return r.Kind == NamedIDRow && bytes.HasPrefix(r.Value.Bytes, TraceVerdict)
}

// LeftTraces reports whether the commit with this verdict may have.
func LeftTraces(verdict []byte) bool { return IsApplied(verdict) && GuestsIn(verdict) != nil }

// TraceOf returns a request whose ID is that of the trace. An expiring one keeps its time, and so its window.
func TraceOf(guest []byte, label cross.Label) wire.Request {
	trace := wire.Request{Kind: wire.KindUpdate, Partition: guest}
	if id, named := label.ID(); named {
		trace.Name = new(sha256.Sum256(append(wire.AppendBytes([]byte("a part of"), label.Home()), id...)))[:]
	} else {
		copy(trace.Expiring[:], id)
		binary.BigEndian.PutUint64(trace.Expiring[8:], xxh3.HashSeed(id, xxh3.Hash(label.Home())))
	}
	return trace
}

// LifeOf is for a part that its home has sent at a time. The home records the ID within seconds of that. replaces is the row of the name's last trace.
func LifeOf(r *wire.Request, sent int64, replaces *wire.Value) (life cross.Life) {
	if len(r.Name) == 0 {
		return life
	}
	undated := ids.IsUndated(r)
	if life.Began = r.Began; undated {
		life.Began = max(sent, 1)
	}
	if r.Keep != 0 {
		life.Lasts = undated || replaces.Bytes != nil && replaces.Deadline == 0
		life.End = sent + max(r.Keep, wire.LeastKeep) + int64(ids.MostAhead)
	}
	return life
}

// LifeIn is for the hold of a named ID. One from level 1 has none, and counts as that of an undated call.
func LifeIn(held *cross.Hold) cross.Life {
	if held.Life.Began != 0 {
		return held.Life
	}
	return cross.Life{Began: max(time.Duration(held.Age).Milliseconds(), 1)}
}

// NamedTrace returns the row that a guest keeps for the named ID of a call with this life.
func NamedTrace(life cross.Life) wire.Value {
	value := wire.Value{Kind: wire.Bytes, Bytes: appendUvarints(bytes.Clone(TraceVerdict), uint64(life.Began), uint64(life.End))}
	if life.End != 0 && !life.Lasts {
		value.Deadline = min(wire.Deadline(life.End+max(life.End-life.Began, int64(ids.RemnantLife))), wire.MaxDeadline)
	}
	return value
}

// TraceRow returns the row that the settlement of a hold would leave, or the zero value.
func TraceRow(held *cross.Hold) Row {
	switch trace := TraceOf(held.Partition, held.Label); {
	case !held.Changes():
	case len(trace.Name) > 0:
		return Row{NamedIDRow, trace.Partition, trace.Name, NamedTrace(LifeIn(held))}
	default:
		return Row{ExpiringIDRow, trace.Partition, trace.Expiring[:], wire.Value{Kind: wire.Bytes, Bytes: TraceVerdict}}
	}
	return Row{}
}
