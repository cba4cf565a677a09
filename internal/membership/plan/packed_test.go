package plan

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

func TestARebuildJudgesACopyOfAnyEpochInItsTable(t *testing.T) {
	var table cluster.EpochTable
	for i := range 129 {
		table = append(table, entry(cluster.Epoch(2*i+1), cluster.Seq(10*i+1)))
	}
	rebuilt := state.ShardRecord{Config: cluster.Config{Epoch: 1000, Follows: table.Newest()}, Rebuilt: true}
	followEnding(&rebuilt, ending{table: table, end: entry(table.Newest(), 2000)}, &tally{forced: true})
	var r state.ShardRecord
	if err := json.Unmarshal(encode(t, &rebuilt), &r); err != nil {
		t.Fatal(err)
	}
	for _, opening := range table[:len(table)-1] {
		kept, dropped := entry(opening.Epoch, opening.Seq+9), entry(opening.Epoch, opening.Seq+10)
		if lose(r.Rifts, kept, opening) || !lose(r.Rifts, dropped, opening) {
			t.Fatalf("entry %v lies in %+v, and entry %v in %+v", kept, r.Rifts.Around(kept), dropped, r.Rifts.Around(dropped))
		}
	}
}

func TestPackedRiftsComeBackWholeAndAreVagueToAReaderThatIgnoresThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var rifts state.Rifts
	for len(rifts) < state.MaxRifts {
		end := entry(rifts.Until()+cluster.Epoch(random.IntN(3)), cluster.Seq(random.Uint64()>>(1+random.IntN(63))))
		rifts = append(rifts, state.Rift{End: end, Until: end.Epoch + cluster.Epoch(1+random.IntN(epochScatter)), Vague: random.IntN(9) == 0})
		var whole state.Rifts
		var plain []state.Rift
		if err := json.Unmarshal(encode(t, rifts), &whole); err != nil || !slices.Equal(whole, rifts) {
			t.Fatalf("%v came back as %v (%v)", rifts, whole, err)
		}
		if err := json.Unmarshal(encode(t, rifts), &plain); err != nil || len(plain) > 32 {
			t.Fatalf("%d of %d rifts are spelled out (%v)", len(plain), len(rifts), err)
		}
		for _, rift := range rifts {
			if seen := state.Rifts(plain).Around(entry(rift.End.Epoch, rift.End.Seq+1)); seen == nil || *seen != rift && !seen.Vague {
				t.Fatalf("%+v is read as %+v", rift, seen)
			}
		}
	}
}
