package move

import (
	"reflect"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

func TestAStateKeepsItsForfeitedRangesApartFromTheVoidOnes(t *testing.T) {
	a, b := cluster.RangeTable{{HashRange: cluster.AllHashes, Shard: 2, Since: 7}}, cluster.RangeTable{{Since: 9}}
	for _, want := range []State{{Forfeited: a}, {Void: b}, {Forfeited: a, Void: b}} {
		want.Base, want.Litter = 1, []cluster.HashRange{cluster.AllHashes}
		var got State
		d := wire.NewDecoder(want.Append(nil))
		if got.Decode(&d); d.Err() != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%+v comes back as %+v (%v)", want, got, d.Err())
		}
	}
}
