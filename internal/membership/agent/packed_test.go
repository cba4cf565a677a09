package agent

import (
	"encoding/json"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

func TestASharedAnswerLeavesNoChangeOut(t *testing.T) {
	const shards, each = 6000, 100
	var r mirror
	for version := cluster.MapVersion(1); version <= shards/each; version++ {
		d := &cluster.Delta{Cluster: "version", Version: version, Settings: cluster.Settings{Shards: shards}}
		for i := range each {
			d.Shards = append(d.Shards, &cluster.Config{Shard: cluster.ShardID(int(version-1)*each + i), Epoch: cluster.Epoch(version)})
		}
		if err := r.apply(version-1, d); err != nil {
			t.Fatal(err)
		}
		if version < shards/each-1 {
			continue
		}
		for _, since := range []cluster.MapVersion{20, 21, 19, 0, 50, version - 1, version, 20} {
			packed, got := r.packedSince(since), new(cluster.Delta)
			text, err := wire.UnpackMap(packed, 1<<20)
			if err != nil || json.Unmarshal(text, got) != nil || len(packed) >= wire.Large {
				t.Fatalf("since %d: %d bytes, %v", since, len(packed), err)
			}
			want := int(version-since) * each
			if cluster.PeekVersion(text) != version || len(got.Shards) < want || len(got.Shards) > 2*want {
				t.Errorf("from version %d to %d: %d shards, up to version %d", since, version, len(got.Shards), cluster.PeekVersion(text))
			}
		}
	}
}

func TestAClientIsNotToldThatAnEpochHasOnlyOpened(t *testing.T) {
	var r mirror
	for i, shards := range [][]*cluster.Config{
		{{Shard: 0, Epoch: 1}, {Shard: 1, Epoch: 1}, {Shard: 2, Epoch: 1}},
		{{Shard: 0, Epoch: 1, Open: true}, {Shard: 1, Epoch: 2, Open: true}, {Shard: 2, Epoch: 1, Open: true, Count: 3}},
	} {
		version := cluster.MapVersion(i + 1)
		if err := r.apply(version-1, &cluster.Delta{Cluster: "c", Version: version, Settings: cluster.Settings{Shards: 3}, Shards: shards}); err != nil {
			t.Fatal(err)
		}
	}
	for since, want := range []int{3, 2, 0} {
		var got cluster.Delta
		if err := json.Unmarshal(r.packedSince(cluster.MapVersion(since)), &got); err != nil || got.Version != 2 || len(got.Shards) != want {
			t.Errorf("since %d: %d shards up to version %d, and %v", since, len(got.Shards), got.Version, err)
		}
	}
	if _, all := r.since(1); len(all.Shards) != 3 {
		t.Errorf("another node is told of %d shards", len(all.Shards))
	}
}
