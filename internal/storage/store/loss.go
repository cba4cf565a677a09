package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/txn"
)

// A forced recovery can lose a commit's ID with its home's part, while the guests keep theirs. Such a commit must not run again.
//
// So each guest keeps a trace of the ID among its own, and looks for that when a home asks which may have lost commits.
// A home takes every new era for a loss. That turns no call away unless a guest has applied its part.

// newLoss is the record of a time before which the shard may have lost commits.
type newLoss struct{ at ids.Millis }

func (*newLoss) kind() recordKind               { return kindLoss }
func (n *newLoss) append(payload []byte) []byte { return appendUvarints(payload, uint64(n.at)) }
func (n *newLoss) decode(body *wire.Decoder)    { n.at = decodeMillis(body) }
func (n *newLoss) apply(r *entryReader)         { r.meta.lost = max(r.meta.lost, n.at) }

var splitByLoss = declined((&wire.Outcome{
	Status:  wire.TooOld,
	Message: "this ID's outcome was lost in a recovery, while other partitions keep their parts; `catena half-applied` names such commits",
}).Append(nil))

// unloggedLoss returns the record that must go with the first issuer of an era, or nil.
func (x *execution) unloggedLoss() *newLoss {
	if x.now.Issuer.Era == x.overlay.meta.issuer.Era || x.header.level < release.Level2 {
		return nil
	}
	return &newLoss{max(x.shardTime(), x.clock)}
}

// gapFor returns the times in which the guests of a call must not have had its ID.
func (x *execution) gapFor(r *request) cross.Gap {
	lost := x.overlay.meta.lost
	if x.loss != nil {
		lost = max(lost, x.loss.at)
	}
	if lost == 0 || r.Kind == wire.KindRead || len(r.Name) == 0 && ids.TimeOf(r.Expiring[:]) > lost+mostAhead {
		return cross.Gap{}
	}
	// A guest may settle late, and by another clock.
	return cross.Gap{From: int64(r.mark.gone), To: int64(lost + markLife)}
}

// traceVerdict is one that no call leaves. In the trace of a named ID it is followed by the time of the part, and by the end of its ID.
var traceVerdict = appendVerdict(nil, &wire.Request{Kind: wire.KindUpdate}, &wire.Outcome{Status: wire.TooOld})

func (r *Row) isTrace() bool {
	return r.Kind == NamedIDRow && bytes.HasPrefix(r.Value.Bytes, traceVerdict)
}

// traceOf returns a request whose ID is that of the trace. An expiring one keeps its time, and so its window.
func traceOf(guest []byte, label cross.Label) wire.Request {
	trace := wire.Request{Kind: wire.KindUpdate, Partition: guest}
	if id, named := label.ID(); named {
		trace.Name = new(sha256.Sum256(append(wire.AppendBytes([]byte("a part of"), label.Home()), id...)))[:]
	} else {
		copy(trace.Expiring[:], id)
		binary.BigEndian.PutUint64(trace.Expiring[8:], xxh3.HashSeed(id, xxh3.Hash(label.Home())))
	}
	return trace
}

// leaveTrace goes with a settlement. The trace outlasts every call that begins before the ID's end.
func (x *execution) leaveTrace(held *cross.Hold) {
	if !held.Changes() || x.header.level < release.Level2 {
		return
	}
	if trace := (request{Request: traceOf(held.Partition, held.Label)}); len(trace.Name) > 0 {
		x.log(&namedID{trace.Partition, trace.Name, x.namedTrace(held)})
	} else if !x.isPastWindow(&trace) {
		x.record(&trace, &txn.Result{Outcome: wire.Outcome{Status: wire.TooOld}})
		x.reply = x.reply[:0]
	}
}

func (x *execution) namedTrace(held *cross.Hold) wire.Value {
	at, end, trace := x.shardTime(), ids.Never, wire.Value{Kind: wire.Bytes}
	if held.Keep != 0 {
		keep := ids.Millis(max(held.Keep, wire.LeastKeep))
		end = at + keep
		trace.Deadline = min(wire.Deadline(end+max(keep, markLife)), wire.MaxDeadline)
	}
	trace.Bytes = appendUvarints(bytes.Clone(traceVerdict), uint64(at), uint64(end))
	return trace
}

// checkTrace turns a part away if this guest has applied one with its ID, and the home may have lost that.
func (x *execution) checkTrace(r *request, m *cross.Message) error {
	if m.Gap.To == 0 {
		return nil
	}
	trace := request{Request: traceOf(r.Partition, m.Label)}
	if x.isPastWindow(&trace) {
		return errTooOld
	}
	verdict, err := x.view.verdict(trace.id())
	if err != nil {
		return err
	}
	if times, found := bytes.CutPrefix(verdict, traceVerdict); found && (len(trace.Name) == 0 || r.mayRepeat(times, m.Gap)) {
		return splitByLoss
	}
	// The lost home's Commit may still be on its way to a hold, which has no trace until then.
	earlier := func(h *cross.Hold) bool { return h.Age != m.Age && bytes.Equal(h.Label, m.Label) }
	if int64(x.shardTime()) < m.Gap.To && slices.ContainsFunc(x.head.Holds(), earlier) {
		return errHeld
	}
	return nil
}

// mayRepeat reports whether the use of a name that has left these times in a trace may be lost, and be that of this call.
func (r *request) mayRepeat(times []byte, gap cross.Gap) bool {
	d := wire.NewDecoder(times)
	at, end := int64(d.Uvarint()), int64(d.Uvarint())
	return gap.From <= at && at < gap.To && (r.undated() || r.Began < end)
}
