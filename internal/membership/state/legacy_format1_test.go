package state

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

// The file has a snapshot, the changes after it, and the snapshot that they led to, as the last release with format 1 wrote them.
// A recovery went on without n0003, which has the entry 1.102, and was told to discard it while it was down.
func TestRecordsOfFormat1KeepTheirRecoveries(t *testing.T) {
	data, err := os.ReadFile("testdata/format-1.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	lines := bytes.Split(bytes.TrimSpace(data), []byte("\n"))
	var replayed, loaded State
	if err := errors.Join(json.Unmarshal(lines[0], &replayed), json.Unmarshal(lines[len(lines)-1], &loaded)); err != nil {
		t.Fatal(err)
	}
	for _, line := range lines[1 : len(lines)-1] {
		var c Change
		if err := errors.Join(json.Unmarshal(line, &c), replayed.Apply(&c)); err != nil {
			t.Fatal(err)
		}
	}
	r := loaded.Shard(0)
	if other := replayed.Shard(0); !bytes.Equal(encode(t, r), encode(t, other)) {
		t.Errorf("the snapshot gives %+v, and the changes %+v", r, other)
	}
	if !slices.Equal(r.Rifts, Rifts{{End: cluster.Position{Epoch: 1, Seq: 101}, Until: 3}}) || !r.IsLate("n0003") || !r.Alarmed("n0003") {
		t.Errorf("the recovery is forgotten: %+v", r)
	}
	if a := r.Alarms[0]; a.Unwanted || a.Discard || len(r.Config.Discard) > 0 {
		t.Errorf("an order that is bound to no copy stands: %+v", r)
	}
	if snapshot := encode(t, &loaded); bytes.Contains(snapshot, []byte(`"table"`)) || json.Unmarshal(snapshot, &loaded) != nil {
		t.Errorf("the new snapshot is %s", snapshot)
	}
}
