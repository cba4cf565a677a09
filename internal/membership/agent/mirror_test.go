package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

// history returns one delta for each version from 1, and the map after each.
func history(random *rand.Rand, versions int) (deltas []*cluster.Delta, maps []*cluster.Map) {
	maps = []*cluster.Map{nil}
	for v := 1; v <= versions; v++ {
		d := &cluster.Delta{Cluster: "c", Version: cluster.MapVersion(v), Settings: cluster.Settings{Shards: 5}}
		d.Shards = []*cluster.Config{{Shard: cluster.ShardID(random.IntN(5)), Epoch: cluster.Epoch(v)}}
		if name := cluster.NodeName(fmt.Sprint("n", random.IntN(4))); random.IntN(3) == 0 {
			d.Removed, d.RemovedRuns = []cluster.NodeName{name}, cluster.RemovedRuns{name: {cluster.RunID(v)}}
		} else {
			d.Nodes = []cluster.Node{{Name: name, Run: cluster.RunID(v)}}
		}
		deltas, maps = append(deltas, d), append(maps, maps[v-1].With(d))
	}
	return deltas, maps
}

// A client may have its version from another node, which saw other versions than this one did.
func TestMirrorBringsAnyVersionUpToDate(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		deltas, maps := history(random, 30)
		var service, node mirror
		var has cluster.MapVersion
		for _, d := range deltas {
			if err := service.apply(d.Version-1, d); err != nil {
				t.Fatal(err)
			}
			if random.IntN(3) > 0 {
				continue
			}
			_, merged := service.since(has)
			if err := node.apply(has, merged); err != nil {
				t.Fatal(err)
			}
			has = d.Version
			for since := range has + 1 {
				if _, got := node.since(since); !reflect.DeepEqual(maps[since].With(got), maps[has]) {
					t.Fatalf("seed %d: %+v does not lead from version %d to %d", seed, got, since, has)
				}
			}
		}
	}
}

func TestMirrorRefusesGapsAndNeverGoesBack(t *testing.T) {
	deltas, _ := history(rand.New(rand.NewPCG(1, 0)), 4)
	var r mirror
	for _, step := range []struct {
		delta int
		fits  bool
		want  cluster.MapVersion
	}{{1, false, 0}, {0, true, 1}, {2, false, 1}, {1, true, 2}, {0, true, 2}} {
		err := r.apply(cluster.MapVersion(step.delta), deltas[step.delta])
		var got cluster.MapVersion
		if m := r.current.Load(); m != nil {
			got = m.Version
		}
		if (err == nil) != step.fits || got != step.want {
			t.Fatalf("%+v: version %d, %v", step, got, err)
		}
	}
}

func FuzzMirror(f *testing.F) {
	f.Add([]byte(`{"version":1,"settings":{"shards":2},"shards":[null,{"shard":1},{"shard":9},{"shard":99999}],"removed":["n"]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var r mirror
		var d cluster.Delta
		if json.Unmarshal(text, &d) != nil || r.apply(0, &d) != nil {
			return
		}
		if m, _ := r.since(0); len(m.Shards) < d.Settings.Shards || len(m.Shards) > cluster.MaxShards || len(m.Shards) != len(r.shards) {
			t.Fatalf("%d shards of %d", len(m.Shards), d.Settings.Shards)
		}
	})
}

func TestTheMirrorPassesOnAShardThatWasAdded(t *testing.T) {
	var r mirror
	settings, added := cluster.Settings{Shards: 2}, &cluster.Config{Shard: 2, Epoch: 1}
	first, second := &cluster.Delta{Version: 1, Settings: settings}, &cluster.Delta{Version: 2, Settings: settings, Shards: []*cluster.Config{added}}
	if err := errors.Join(r.apply(0, first), r.apply(1, second)); err != nil {
		t.Fatal(err)
	}
	if _, d := r.since(1); d.Settings != settings || !slices.Equal(d.Shards, second.Shards) {
		t.Errorf("the changes are %+v", d)
	}
	second.Nodes = []cluster.Node{{Name: "n"}}
	view, changed := new(ahead).merge((*cluster.Map)(nil).With(first), nil, []*cluster.Delta{second})
	if !slices.Equal(changed, second.Shards) || !slices.Contains(view.Map().Shards, added) {
		t.Errorf("a preview of it gives %v and the map %v", changed, view.Map().Shards)
	}
}
