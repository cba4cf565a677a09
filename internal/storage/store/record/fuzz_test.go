package record

import (
	"reflect"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
)

// FuzzStored checks that what the decoders of the database's values accept survives a round trip.
func FuzzStored(f *testing.F) {
	for _, level := range []release.Level{release.Level0, release.Level1} {
		origin := Origin{Stage: Restoring, Backup: "b", Loaded: map[cluster.ShardID]uint64{3: 4}, Frozen: true, Switches: 5}
		f.Add((&Meta{Level: level, Shard: 1, Version: 2}).Append(nil))
		f.Add((&Meta{Level: level, Time: 6, Issuer: cluster.Issuer{Era: 7, Epoch: 8}, Origin: origin}).Append(nil))
	}
	f.Add((&wire.Value{Kind: wire.Counter, Version: 1, Counter: -1}).Append(nil))
	f.Add((&ids.Record{Partition: []byte("p"), ID: make([]byte, 16), Verdict: []byte("verdict")}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		var m, again Meta
		if m.Decode(b) == nil {
			if check(t, again.Decode(m.Append(nil))); !reflect.DeepEqual(m, again) {
				t.Fatalf("%+v became %+v", m, again)
			}
		}
		var v wire.Value
		if DecodeValue(b, &v) == nil {
			check(t, DecodeValue(v.Append(nil), &v))
		}
		if verdict, _ := ids.Search(b, []byte("p"), make([]byte, 16)); len(verdict) >= max(len(b), 1) {
			t.Fatal("a verdict is as long as its record")
		}
	})
}
