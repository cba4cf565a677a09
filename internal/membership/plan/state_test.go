package plan

import (
	"bytes"
	"encoding/json"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

var testSettings = cluster.Settings{Shards: 8, Replicas: 3, MinCopies: 2}

func FuzzSnapshot(f *testing.F) {
	f.Add(encode(f, newWorld(f, 3, 3, 2, Options{}).state))
	f.Fuzz(func(t *testing.T, data []byte) {
		var s, again state.State
		if json.Unmarshal(data, &s) != nil {
			return
		}
		if err := json.Unmarshal(encode(t, &s), &again); err != nil || !bytes.Equal(encode(t, &s), encode(t, &again)) {
			t.Fatalf("an accepted snapshot does not survive encoding: %v", err)
		}
		NewPlanner(&s, Options{}, 0).Plan(tick)
	})
}

func FuzzChange(f *testing.F) {
	for _, c := range storm(f, 1).changes[:8] {
		c.Base = 1
		f.Add(encode(f, c))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var c state.Change
		s := state.NewState("test", testSettings)
		if json.Unmarshal(data, &c) != nil || s.Apply(&c) != nil {
			return
		}
		if err := json.Unmarshal(encode(t, s), s); err != nil {
			t.Fatalf("an accepted change spoils the snapshot: %v", err)
		}
		NewPlanner(s, Options{}, 0).Plan(tick)
	})
}
