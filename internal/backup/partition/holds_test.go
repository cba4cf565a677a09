package partition

import (
	"testing"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
)

func TestAPartThatACopySettlesLeavesItsTrace(t *testing.T) {
	r, guest := newRewinder(format.Options{}, nil, Rewind{Partition: "guest", As: "guest"}), []byte("guest")
	for i, call := range []wire.Request{{Expiring: wire.UUID{1}}, {Name: []byte("order"), Began: 1}} {
		held := &cross.Hold{
			Name: cross.Name{byte(i + 1)}, Voucher: 1, Partition: guest, Label: cross.LabelOf(&call, [][]byte{[]byte("home"), guest}),
			Life: cross.Life{Began: call.Began}, Uses: cross.Footprint{{Key: []byte("gold"), Mode: cross.Credits, Amount: 100}},
		}
		r.held.AddHold(held)
		r.held.AddDecision(&cross.Decision{Label: held.Label, Guests: []cross.Guest{{Name: held.Name, Voucher: 1, Partition: guest}}})
	}
	if succeed(t, r.settleHolds()); r.ids.then.taken != 1 || r.ids.copied.size == 0 {
		t.Errorf("the copy has %d named traces, and %d bytes of expiring ones", r.ids.then.taken, r.ids.copied.size)
	}
	succeed(t, r.close())
}
