package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
)

// forgetting returns what an operator sends who lists the request's ID now.
func (r *replica) forgetting(partition, name []byte) *wire.Request {
	r.t.Helper()
	forget := &wire.Request{Kind: wire.KindForgetID, Partition: partition, Name: name}
	check(r.t, eachRow(encodeCapture(r.t, r.Capture()), func(row *Row) {
		if row.Kind == NamedIDRow && bytes.Equal(row.Partition, partition) && bytes.Equal(row.Name, name) {
			forget.Verdict = &wire.Value{Kind: wire.Bytes, Bytes: bytes.Clone(row.Value.Bytes)}
		}
	}))
	if forget.Verdict == nil {
		r.t.Fatalf("the ID %q has no row", name)
	}
	return forget
}

func TestALateErasureFromLevel1LeavesALaterCancellation(t *testing.T) {
	r := expiringReplica(t)
	cancel := func() *wire.Request {
		call := namedAt(r, 0)
		r.answersWith(wire.Refused, "a resolve", &wire.Request{Kind: wire.KindResolve, Partition: call.Partition, Name: call.Name, Began: call.Began})
		return call
	}
	r.clock.Level = release.Level1
	first := cancel()
	r.clock.Level = release.Level2
	forget := r.forgetting(first.Partition, first.Name)
	r.answersWith(wire.Applied, "the erasure", forget)
	r.wait(2 * time.Minute)
	second := cancel()
	r.answersWith(wire.Conflict, "a late attempt of the erasure", forget)
	r.answersWith(wire.Refused|wire.ReplayBit, "the call that was cancelled since", second)
}

func TestARepeatThatAsksForALongerLifeNeverRuns(t *testing.T) {
	for _, keep := range []time.Duration{0, 24 * time.Hour} {
		t.Run(keep.String(), func(t *testing.T) {
			r := expiringReplica(t)
			r.answersWith(wire.Applied, "the first call", namedAt(r, time.Minute))
			repeat := namedAt(r, keep)
			r.answersWith(wire.Applied|wire.ReplayBit, "a repeat", repeat)
			for range 2 {
				r.wait(time.Hour)
				r.sweepAll()
			}
			r.answersWith(wire.TooOld, "its next attempt", repeat)
		})
	}
}

func TestAPartThatIsHeldAcrossTheUpgradeIsPaidOnceAfterALoss(t *testing.T) {
	b := newBranches(t)
	b.home.clock.Level, b.guest.clock.Level = release.Level1, release.Level1
	if status := b.send(0); status != wire.Applied {
		t.Fatalf("the first call got the status %d", status)
	}
	b.home.clock.Level, b.guest.clock.Level = release.Level2, release.Level2
	b.exchange()
	b.recoverHome(t)
	if status := b.send(0); status != wire.TooOld {
		t.Errorf("the retry got the status %d", status)
	}
}

func TestNoCallFromBeforeLevel3OutlastsAnIDThatLeftNoMark(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	r.clock.Level = release.Level1
	r.answersWith(wire.Applied, "the first call", namedAt(r, time.Minute))
	repeat := namedAt(r, 0)
	r.wait(2 * time.Minute)
	r.sweepAll()
	r.wait(2 * time.Hour)
	r.clock.Level = release.Level3
	r.answersWith(wire.TooOld, "a repeat, before any entry of level 3", repeat)
	r.write(put("k", nil))
	r.flush()
	r.reopen()
	r.answersWith(wire.TooOld, "a repeat, after one", repeat)
	r.answersWith(wire.Applied, "a new call", namedAt(r, 0))
}

func TestAShardThatBeginsAtLevel3TakesAnOldCall(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	r.clock.Level = release.Level3
	call := namedAt(r, 0)
	r.wait(2 * time.Hour)
	r.write(put("k", nil))
	r.answersWith(wire.Applied, "the call", call)
}
