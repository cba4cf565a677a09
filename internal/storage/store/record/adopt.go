package record

import (
	"bytes"
	"cmp"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
)

// An import brings the effects of calls, so it also brings all that keeps those calls from running again.

// LossVerdict is one that no call leaves. In an export of release 0.7.0 it is followed by the time of a loss. No shard stores it.
var LossVerdict = AppendVerdict(nil, &wire.Request{Kind: wire.KindResolve}, &wire.Outcome{Status: wire.TooOld, Reason: wire.ReasonNoOutcome})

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

// TimesOfFence returns the time of a loss, of a trace's call or of a stand-in's ID. The others are zero.
func TimesOfFence(v *wire.Value) (lost, traced, copied ids.Millis) {
	return timeAfter(LossVerdict, 1, v), timeAfter(TraceVerdict, 2, v), CopiedIn(v)
}

// IsTimedFence reports whether a value is a loss, a named ID's trace or a stand-in.
func IsTimedFence(v *wire.Value) bool { return cmp.Or(TimesOfFence(v)) != 0 }
