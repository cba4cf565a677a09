package partition

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

func TestAfterAGapARestoreRemovesAnUndoneIDOnceMore(t *testing.T) {
	for afterGap, want := range map[bool]int{false: 0, true: 1} {
		var ids rewoundIDs
		succeed(t, ids.takeLater([]byte("payment"), wire.Value{}, 1, true))
		succeed(t, ids.takeLater([]byte("forgotten"), wire.Value{}, 1, false))
		succeed(t, ids.plan([]byte("realm"), time.Hour, 2, afterGap))
		if ids.steps.taken != want {
			t.Errorf("after a gap: %v; it changes %d IDs, and should change %d", afterGap, ids.steps.taken, want)
		}
		succeed(t, ids.close())
	}
}

func TestACopysTombstonesOutlastItsNewWindow(t *testing.T) {
	realm, id := []byte("realm"), []byte{1, 0x90, 15: 0}
	marker := func(partition, id []byte, window time.Duration) txn.Write {
		return record.Marker(partition, id, nil, window)
	}
	for _, row := range []func([]byte, []byte, time.Duration) txn.Write{record.Tombstone, marker} {
		ids, brought := rewoundIDs{ofCopy: true}, row(realm, id, time.Second)
		succeed(t, ids.takeEarlier(brought.Key, brought.Value))
		_, err := ids.planMissing(realm, txn.Write{}, 24*time.Hour, func(func(*record.Row)) error { return nil })
		succeed(t, err)
		var got wire.Deadline
		succeed(t, ids.steps.eachStep(func(step *record.LockStep, _ int) error {
			for _, id := range step.IDs {
				got = id.Value.Deadline
			}
			return nil
		}))
		if want := row(realm, id, 24*time.Hour).Value.Deadline; got != want {
			t.Errorf("the row ends at %d; want %d", got, want)
		}
		succeed(t, ids.close())
	}
}

func TestACopyBringsOnlyTheRemnantOfAUseThatALostOneHasFollowed(t *testing.T) {
	realm, name := []byte("realm"), []byte("daily")
	const end = wire.MinDeadline + 1000
	outcome := wire.Value{Kind: wire.Bytes, Bytes: record.AppendVerdict(nil, &wire.Request{Kind: wire.KindUpdate}, &wire.Outcome{Status: wire.Applied}), Deadline: end}
	for began, want := range map[wire.Deadline][]byte{end - 1: name, end + 1: record.RemnantName(name)} {
		ids := rewoundIDs{ofCopy: true}
		succeed(t, ids.takeEarlier(name, outcome))
		_, err := ids.planMissing(realm, txn.Write{}, time.Hour, func(visit func(*record.Row)) error {
			visit(&record.Row{Kind: record.NamedIDRow, Partition: realm, Name: record.HomeTraceName(realm, name), Value: record.NamedTrace(cross.Life{Began: int64(began)})})
			return nil
		})
		succeed(t, err)
		var got []string
		succeed(t, ids.steps.eachStep(func(step *record.LockStep, _ int) error {
			for _, id := range step.IDs {
				got = append(got, string(id.Key))
			}
			return nil
		}))
		if len(got) != 1 || got[0] != string(want) {
			t.Errorf("beside a trace from %d, the copy writes %q", began, got)
		}
		succeed(t, ids.close())
	}
}
