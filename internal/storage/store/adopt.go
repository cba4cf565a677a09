package store

import (
	"bytes"
	"cmp"
	"errors"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
)

// An import brings the effects of calls, so it also brings all that keeps those calls from running again.

// lossVerdict is one that no call leaves. In an export of release 0.7.0 it is followed by the time of a loss. No shard stores it.
var lossVerdict = appendVerdict(nil, &wire.Request{Kind: wire.KindResolve}, &wire.Outcome{Status: wire.TooOld, Reason: wire.ReasonNoOutcome})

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

// timesOfFence returns the time of a loss, of a trace's call or of a stand-in's ID. The others are zero.
func timesOfFence(v *wire.Value) (lost, traced, copied ids.Millis) {
	return timeAfter(lossVerdict, 1, v), timeAfter(traceVerdict, 2, v), copiedIn(v)
}

// isTimedFence reports whether a value is a loss, a named ID's trace or a stand-in.
func isTimedFence(v *wire.Value) bool { return cmp.Or(timesOfFence(v)) != 0 }

// adoptFence is for such a value. row is the one that has its name.
func (x *execution) adoptFence(r *request, row *wire.Value) error {
	lost, traced, copied := timesOfFence(r.Verdict)
	// A stand-in for all IDs up to a later time would turn away every new call until then.
	if latest := x.shardTime() + ids.MostAhead; lost > latest || copied > latest+1 && bytes.Equal(r.Name, standInName(r.Partition, nil)) {
		return errors.New("it is from a time that is over a minute ahead of this cluster's clocks")
	}
	if err := x.checkWritable(r); err != nil && (!x.servesCheck(r) || x.now.Shortage.bars(r)) {
		return err
	}
	x.leaveBehind(lost)
	if present := cmp.Or(timesOfFence(row)); (row.Bytes == nil || present != 0) && (present < traced || barsMore(r.Verdict, row)) {
		x.log(&namedID{r.Partition, r.Name, ForWindow(*r.Verdict, x.now.Window)})
	}
	return nil
}
