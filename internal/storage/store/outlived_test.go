package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
)

// forgetting returns what an operator sends who lists the request's ID now.
func (r *replica) forgetting(partition, name []byte) *wire.Request {
	r.t.Helper()
	forget := &wire.Request{Kind: wire.KindForgetID, Partition: partition, Name: name}
	check(r.t, record.EachRow(encodeCapture(r.t, r.Capture()), func(row *record.Row) {
		if row.Kind == record.NamedIDRow && bytes.Equal(row.Partition, partition) && bytes.Equal(row.Name, name) {
			forget.Verdict = &wire.Value{Kind: wire.Bytes, Bytes: bytes.Clone(row.Value.Bytes)}
		}
	}))
	if forget.Verdict == nil {
		r.t.Fatalf("the ID %q has no row", name)
	}
	return forget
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

func TestAShardThatBeginsAtLevel3TakesAnOldCall(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	r.clock.Level = release.Level3
	call := namedAt(r, 0)
	r.wait(2 * time.Hour)
	r.write(put("k", nil))
	r.answersWith(wire.Applied, "the call", call)
}
