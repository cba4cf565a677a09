package record

import (
	"bytes"
	"cmp"
	"crypto/sha256"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
)

// An import brings the effects of calls, so it also brings all that keeps those calls from running again.

// LossVerdict is one that no call leaves. In a LossRow it is followed by a time.
var LossVerdict = AppendVerdict(nil, &wire.Request{Kind: wire.KindResolve}, &wire.Outcome{Status: wire.TooOld, Reason: wire.ReasonNoOutcome})

// LossRow returns a row that takes Carried.Lost to whichever shard adopts it. No shard stores it.
func LossRow(partition []byte, before ids.Millis) *Row {
	verdict := appendUvarints(bytes.Clone(LossVerdict), uint64(before))
	return &Row{NamedIDRow, partition, new(sha256.Sum256([]byte("a loss")))[:], wire.Value{Kind: wire.Bytes, Bytes: verdict}}
}

// timeAfter returns the first of exactly so many times behind a verdict, or zero for any other value.
func timeAfter(verdict []byte, count int, v *wire.Value) ids.Millis {
	rest, is := bytes.CutPrefix(v.Bytes, verdict)
	d := wire.NewDecoder(rest)
	first := decodeMillis(&d)
	for range count - 1 {
		decodeMillis(&d)
	}
	if !is || d.Err() != nil || d.More() {
		return 0
	}
	return first
}

// TimesOfFence returns the time of a loss, of a trace's call or of a marker's ID. The others are zero.
func TimesOfFence(v *wire.Value) (lost, traced, copied ids.Millis) {
	return timeAfter(LossVerdict, 1, v), timeAfter(TraceVerdict, 2, v), CopiedIn(v)
}

// IsTimedFence reports whether a value is a loss, a named ID's trace or a marker.
func IsTimedFence(v *wire.Value) bool { return cmp.Or(TimesOfFence(v)) != 0 }
