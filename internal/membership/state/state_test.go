package state

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestOnlyARebuildOverrulesTheFoundingSettings(t *testing.T) {
	founded := cluster.Settings{Shards: 1, Replicas: 1, MinCopies: 1}
	harmed := founded
	harmed.AwaitRestore = true
	for generation, want := range []cluster.Settings{founded, harmed} {
		s := NewState("c", harmed)
		s.binding.Generation = cluster.Generation(generation)
		if s.Found(founded); s.Settings() != want {
			t.Errorf("generation %d has %+v", generation, s.Settings())
		}
	}
}

func TestApplyRefusesWithoutChanging(t *testing.T) {
	s := NewState("test", testSettings)
	node := []*NodeRecord{{Node: cluster.Node{Name: "a"}}}
	first := &Change{Format: Format, Base: 1, Shards: []*ShardRecord{{Config: cluster.Config{Epoch: 2}}}}
	if err := s.Apply(first); err != nil {
		t.Fatal(err)
	}
	before := encode(t, s)
	if err := s.Apply(first); !errors.Is(err, ErrOutdated) {
		t.Errorf("an outdated change: %v", err)
	}
	for words, c := range map[string]*Change{
		"format 7":     {Format: 7, Base: 2, Nodes: node},
		"empty record": {Format: Format, Base: 2, Nodes: node, Shards: []*ShardRecord{nil}},
		"shard 8":      {Format: Format, Base: 2, Nodes: node, Shards: []*ShardRecord{{Config: cluster.Config{Shard: 8}}}},
		"epoch 1":      {Format: Format, Base: 2, Nodes: node, Shards: []*ShardRecord{{Config: cluster.Config{Epoch: 1}}}},
	} {
		if err := s.Apply(c); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want %q", err, words)
		}
	}
	if !bytes.Equal(before, encode(t, s)) {
		t.Error("a refused change left a trace")
	}
	if err := json.Unmarshal([]byte(`{"format":7,"shards":"other"}`), s); err == nil || !strings.Contains(err.Error(), "format 7") {
		t.Errorf("a snapshot in an unknown format: %v", err)
	}
}

func TestAnyOldMapCatchesUpByOneDelta(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	s := NewState("test", testSettings)
	plain := (*cluster.Map)(nil).With(s.Delta(0))
	old := []*cluster.Map{nil}
	for range 500 {
		node := &NodeRecord{Node: cluster.Node{Name: cluster.NodeName('a' + random.Int32N(6)), Run: 1 + cluster.RunID(random.Uint32())}, Removed: random.IntN(4) == 0}
		shard := &ShardRecord{Config: cluster.Config{Shard: cluster.ShardID(random.IntN(8)), Epoch: cluster.Epoch(s.Version())}}
		if err := s.Apply(&Change{Format: Format, Base: s.Version(), Nodes: []*NodeRecord{node}, Shards: []*ShardRecord{shard}}); err != nil {
			t.Fatal(err)
		}
		if d := s.Delta(s.Version() - 1); len(d.Nodes)+len(d.Removed) != 1 || len(d.Shards) != 1 {
			t.Fatalf("the delta of one change is %+v", d)
		}
		old = append(old, plain)
		plain = plain.With(&cluster.Delta{Cluster: "test", Version: s.Version(), Settings: testSettings, Nodes: []cluster.Node{node.Node}, Shards: []*cluster.Config{&shard.Config}})
		if node.Removed {
			delete(plain.Nodes, node.Name)
			plain.RemovedRuns[node.Name] = []cluster.RunID{node.Run}
		}
		if random.IntN(50) == 0 {
			if err := json.Unmarshal(encode(t, s), s); err != nil {
				t.Fatal(err)
			}
		}
		from, since := old[random.IntN(len(old))], cluster.MapVersion(0)
		if from != nil {
			since = from.Version
		}
		if got := from.With(s.Delta(since)); !reflect.DeepEqual(got, plain) {
			t.Fatalf("from version %d: got %+v, want %+v", since, got, plain)
		}
	}
}

var testSettings = cluster.Settings{Shards: 8, Replicas: 3, MinCopies: 2}

func encode(t *testing.T, v any) []byte {
	t.Helper()
	data, err := json.Marshal(v)
	if err != nil {
		t.Fatal(err)
	}
	return data
}
