package replica

import (
	"testing"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/storage/store"
)

func TestOnlyALargeNodeKeepsTheRoomOfABurstOfCalls(t *testing.T) {
	const burst = 5000
	for floor, keeps := range map[int64]bool{256 << 10: false, 256 << 20: true} {
		r := &replica{set: &Set{Options: Options{Ledger: ledger.New(floor)}}}
		r.reads.confirming = append(make([]store.Call, 0, burst), store.Call{Tag: 7})
		r.writes.ready.arrived = make([]store.Call, 0, burst)
		r.trimLists()
		for _, list := range [][]store.Call{r.reads.confirming, r.writes.ready.arrived} {
			if cap(list) == burst != keeps {
				t.Errorf("with a floor of %d bytes, a list has room for %d calls", floor, cap(list))
			}
		}
		if left := r.reads.confirming; len(left) != 1 || left[0].Tag != 7 {
			t.Errorf("the call that was waiting has become %v", left)
		}
	}
}
