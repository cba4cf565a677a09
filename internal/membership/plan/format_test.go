package plan

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/cluster"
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
	if !slices.Equal(r.Rifts, Rifts{{End: entry(1, 101), Until: 3}}) || !r.late("n0003") || !r.alarmed("n0003") {
		t.Errorf("the recovery is forgotten: %+v", r)
	}
	if a := r.Alarms[0]; a.Unwanted || a.Discard || len(r.Config.Discard) > 0 {
		t.Errorf("an order that is bound to no copy stands: %+v", r)
	}
	if snapshot := encode(t, &loaded); bytes.Contains(snapshot, []byte(`"table"`)) || json.Unmarshal(snapshot, &loaded) != nil {
		t.Errorf("the new snapshot is %s", snapshot)
	}
}

// Release 0.2.0 may have gone on from older folders on that word, and has left no other trace of it.
func TestANodeThatAnOldReleaseTookForDestroyedKeepsItsCopies(t *testing.T) {
	for _, release := range []string{"", "0.4.0"} {
		w := newWorld(t, 4, 3, 1, Options{})
		m := w.chain(0)[2]
		w.kill(m)
		w.run(time.Minute)
		w.commit(w.planner.DeclareDestroyed(m.Node))
		w.awaitWhole(time.Minute)
		record := *w.state.nodes.get(m.Node)
		record.Release = release
		w.commit(&Change{Format: 1, Base: w.state.Version(), Nodes: []*NodeRecord{&record}}, nil)
		w.elect()
		w.run(time.Second)
		m.Memos = []cluster.Memo{{Held: true}}
		w.start(m)
		w.run(time.Minute)
		kept := slices.Contains(w.planner.Explain(0).TooOld, m.Node)
		w.want(kept == (release == ""), "after release %q, the copy is kept: %v", release, kept)
		if kept {
			w.want(m.copies[0] != nil, "the copy is erased")
			w.commit(w.planner.Discard(m.Node, nil))
			w.run(time.Minute)
			w.elect()
			w.run(time.Minute)
			w.want(len(w.planner.Explain(0).KeptBy) == 0 && !w.state.nodes.get(m.Node).Unjudged, "the alarm outlasts a discard")
		}
	}
}

func TestAShardThatHasWaitedForItsDestroyedNodesServesFromThemAfterTheUpgrade(t *testing.T) {
	w := newWorld(t, 4, 3, 1, Options{})
	chain := w.chain(0)
	w.kill(chain...)
	w.run(time.Minute)
	for _, m := range chain {
		w.commit(w.planner.DeclareDestroyed(m.Node))
	}
	w.run(time.Minute)
	for _, m := range chain {
		record := *w.state.nodes.get(m.Node)
		record.Release, m.Memos = "", []cluster.Memo{{Held: true}}
		w.commit(&Change{Format: 1, Base: w.state.Version(), Nodes: []*NodeRecord{&record}}, nil)
	}
	w.elect()
	w.run(time.Second)
	w.startAll(chain...)
	w.run(time.Minute)
	e := w.planner.Explain(0)
	w.want(e.Whole && len(e.KeptBy) == 0, "the shard is not whole: %s", e.Problem)
}
