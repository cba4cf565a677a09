package cross

import (
	"testing"

	"example.com/catena/internal/base/protocol/wire"
)

func TestTheHoldsOfScansAreNotSearchedForALock(t *testing.T) {
	var table Table
	load := func(encoded []byte) {
		if err := table.LoadHold(encoded); err != nil {
			t.Fatal(err)
		}
	}
	realm := []byte("realm")
	for i := range 100 {
		scan := Hold{
			Name: Name{byte(i)}, Voucher: 1, Partition: realm, Uses: Footprint{{Mode: Reads, Ranged: true}},
			Label: LabelOf(new(wire.Request), [][]byte{[]byte("home"), realm}),
		}
		load(scan.Append(nil))
	}
	load(EncodeLock(realm, 1, 0, []byte("first")))
	load(EncodeLock(realm, 2, 0, []byte("second")))
	table.EndHold(Name{0})
	if lock := table.Lock(realm); lock == nil || string(lock.Notes) != "second" || len(table.locks) != 1 {
		t.Errorf("the lock is %+v, among %d holds that are searched", lock, len(table.locks))
	}
	if table.EndHold(LockName(realm)); table.Lock(realm) != nil || len(table.locks) != 0 || len(table.Holds()) != 99 {
		t.Errorf("after its end, %d of %d holds are searched", len(table.locks), len(table.Holds()))
	}
}
