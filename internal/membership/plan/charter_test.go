package plan

import (
	"testing"

	"example.com/catena/internal/base/cluster"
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
