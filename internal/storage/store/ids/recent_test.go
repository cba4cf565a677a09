package ids

import (
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/rows"
)

func TestAnErasureVoidsOnlyTheEarlierIDsOfItsRange(t *testing.T) {
	r, hash := NewRecent(testSegment(t).pool), cluster.HashOfBytes(testPartition.Name)
	expect := func(found bool, all ...rows.Key) {
		t.Helper()
		for i := range all {
			if verdict, _ := r.Find(&all[i]); verdict != nil != found {
				t.Errorf("ID %d has the verdict %x", i, verdict)
			}
		}
	}
	kept := addID(r.active().timely, 5, 0)
	r.Freeze()
	r.Release()
	frozen := addID(r.active().early, 5, 1)
	r.Freeze()
	active := addID(r.active().timely, 5, 2)
	r.Void((hash + 1).Alone())
	expect(true, kept, frozen, active)
	r.Void(hash.Alone())
	r.Freeze()
	expect(false, kept, frozen, active)
	expect(true, addID(r.active().timely, 5, 0))
}
