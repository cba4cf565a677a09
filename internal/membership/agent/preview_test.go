package agent

import (
	"math/rand/v2"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

// In this history every version changes one shard, whose epoch is then that version.
func TestPreviewsInAnyOrderNeverTakeAShardBack(t *testing.T) {
	const shards, versions = 3, 40
	settings := cluster.Settings{Shards: shards}
	at := func(shard, version int) *cluster.Config {
		return &cluster.Config{Shard: cluster.ShardID(shard), Epoch: cluster.Epoch(max(version-(version+shards-shard)%shards, 0))}
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var a ahead
		var m *cluster.Map
		var given [shards]cluster.Epoch
		for version := 0; version < versions; {
			var changed []*cluster.Config
			if next := min(version+random.IntN(3), versions); next > version {
				for v := version + 1; v <= next; v++ {
					changed = append(changed, at(v%shards, next))
				}
				m, version = m.With(&cluster.Delta{Version: cluster.MapVersion(next), Settings: settings, Shards: changed}), next
			}
			v := min(max(version-2+random.IntN(9), 1), versions)
			preview := &cluster.Delta{
				Version: cluster.MapVersion(v), Settings: settings,
				Nodes: []cluster.Node{{Name: "new", Address: "a"}}, Shards: []*cluster.Config{at(random.IntN(shards), v)},
			}
			view, configs := a.merge(m, changed, []*cluster.Delta{preview})
			for _, c := range configs {
				if c.Epoch < given[c.Shard] {
					t.Fatalf("seed %d: shard %d went from epoch %d to %d", seed, c.Shard, given[c.Shard], c.Epoch)
				}
				given[c.Shard] = c.Epoch
			}
			if c := preview.Shards[0]; given[c.Shard] < c.Epoch || v > version && view.Map().Nodes["new"].Address != "a" {
				t.Fatalf("seed %d: the preview of version %d was lost", seed, v)
			}
		}
		for shard, epoch := range given {
			if want := at(shard, versions).Epoch; epoch != want {
				t.Fatalf("seed %d: shard %d ends at epoch %d, not %d", seed, shard, epoch, want)
			}
		}
	}
}

// The service has yet to record a node that takes a removed one's name, so its first preview can name no node.
func TestAPreviewThatGivesNoViewHidesNothingOfTheMap(t *testing.T) {
	settings, seal := cluster.Settings{Shards: 1}, &cluster.Config{Epoch: 2}
	var a ahead
	var m *cluster.Map
	var given cluster.Epoch
	merge := func(changed []*cluster.Config, previews ...*cluster.Delta) {
		if view, configs := a.merge(m, changed, previews); view != nil && len(configs) > 0 {
			given = configs[len(configs)-1].Epoch
		}
	}
	merge(nil, &cluster.Delta{Version: 55, Settings: settings, Shards: []*cluster.Config{seal}})
	m = m.With(&cluster.Delta{Version: 53, Settings: settings, Shards: []*cluster.Config{seal}})
	merge([]*cluster.Config{seal})
	m = m.With(&cluster.Delta{Version: 56, Settings: settings})
	if merge(nil); given != seal.Epoch {
		t.Errorf("the node has been given epoch %d", given)
	}
}
