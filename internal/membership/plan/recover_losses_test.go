package plan

import (
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

func entry(epoch cluster.Epoch, seq cluster.Seq) cluster.Position {
	return cluster.Position{Epoch: epoch, Seq: seq}
}

// riftsOf returns those of a history that is known only by its table.
func riftsOf(table cluster.EpochTable, end cluster.Position, until cluster.Epoch) state.Rifts {
	return state.RiftsIn(table).After(table, end, until)
}

func lose(rifts state.Rifts, last cluster.Position, table ...cluster.Position) bool {
	_, rift := rifts.LeftOut(&cluster.Holdings{Table: table, Database: last, Last: last})
	return rift != nil
}

func TestADatabaseBelowATrimmedTableCountsAsWrites(t *testing.T) {
	if opening := entry(5, 52); !lose(riftsOf(nil, cluster.Position{}, 9), opening, opening) {
		t.Error("an empty history passes for one with the database's writes")
	}
}

// The second recovery goes on from disks of another history, whose table was trimmed above the place where the two part.
func TestALateNodeIsCheckedAgainstAHistoryWithATrimmedTable(t *testing.T) {
	first := state.Rifts{{End: entry(3, 0), Until: 10}, {End: entry(10, 20), Until: 13}}
	for name, c := range map[string]struct {
		opening cluster.Position
		lost    bool
	}{
		"an older epoch, past the first recovery's end":   {entry(6, 70), true},
		"an older epoch, before the first recovery's end": {entry(6, 15), true},
		"an epoch that followed the first recovery":       {entry(14, 70), false},
	} {
		second := first.After(cluster.EpochTable{c.opening}, entry(c.opening.Epoch, 80), 21)
		if lost := lose(second, entry(10, 9), entry(10, 1)); lost != c.lost {
			t.Errorf("%s: the writes count as left out: %v", name, lost)
		}
	}
}

// A salvage may begin its table at a database's last write, which its assembler then keeps in the log.
func TestAWriteAtTheStartOfATableIsNoOpening(t *testing.T) {
	write := entry(4, 30)
	rifts := riftsOf(cluster.EpochTable{entry(3, 1), entry(4, 25)}, entry(4, 29), 21)
	for _, database := range []cluster.Position{entry(4, 29), entry(3, 10), {}} {
		h := &cluster.Holdings{Table: cluster.EpochTable{write}, Database: database, Log: []cluster.Span{{First: 30, Last: 30}}, Last: write}
		if last, rift := rifts.LeftOut(h); rift == nil || last != write {
			t.Errorf("with a database at %v the last write is %v, in %+v", database, last, rift)
		}
	}
}

func TestACopyIsJudgedByEveryRecoveryOfTheHistory(t *testing.T) {
	before, between := cluster.EpochTable{entry(1, 1)}, cluster.EpochTable{entry(1, 1), entry(3, 10)}
	rifts := state.Rifts{}.After(before, entry(1, 9), 3).After(between[1:], entry(3, 19), 6)
	for _, c := range []struct {
		table cluster.EpochTable
		last  cluster.Seq
		lost  bool
	}{{before, 9, false}, {before, 10, true}, {between, 19, false}, {between, 20, true}} {
		if at := entry(c.table.Owner(c.last), c.last); lose(rifts, at, c.table...) != c.lost {
			t.Errorf("a copy that ends at %v has writes left out: %v", at, !c.lost)
		}
	}
}

func TestARecoveryThatReturnsToAnEarlierHistoryGivesUpTheLater(t *testing.T) {
	first, second := cluster.EpochTable{entry(1, 1)}, cluster.EpochTable{entry(1, 1), entry(3, 10)}
	rifts := state.Rifts{}.After(first, entry(1, 9), 3).After(first, entry(1, 15), 6)
	if lose(rifts, entry(1, 15), first...) || !lose(rifts, entry(3, 12), second...) {
		t.Errorf("back in the first history the rifts are %+v", rifts)
	}
	rifts = rifts.After(second, entry(3, 12), 9)
	if !lose(rifts, entry(1, 15), first...) || lose(rifts, entry(3, 12), second...) {
		t.Errorf("back in the second history the rifts are %+v", rifts)
	}
}

func TestTheOldestRiftsBecomeAVagueOne(t *testing.T) {
	var rifts state.Rifts
	for i := range cluster.Epoch(3 * state.MaxRifts) {
		rifts = rifts.After(nil, entry(2*i+1, cluster.Seq(10*i+5)), 2*i+3)
	}
	if rift := rifts.Around(entry(1, 6)); len(rifts) != state.MaxRifts || rift == nil || !rift.Vague || rifts.Around(entry(1, 5)) != nil {
		t.Errorf("the rifts are %+v", rifts)
	}
}

// Epoch 22 dropped the entry 21.71 and never opened. Epoch 24 took the entry up, and all its members but one are lost.
func TestTheOpeningOfAnEpochThatMayNotHaveOpenedHidesNoWrite(t *testing.T) {
	r := state.ShardRecord{Config: cluster.Config{Epoch: 26, Follows: 24}}
	followEnding(&r, ending{table: cluster.EpochTable{entry(21, 1), entry(22, 71)}, end: entry(22, 71)}, &tally{forced: true})
	if table := (cluster.EpochTable{entry(21, 1), entry(24, 72)}); !lose(r.Rifts, entry(24, 72), table...) || lose(r.Rifts, entry(21, 70), table...) || r.Rifts.Around(entry(22, 71)) != nil {
		t.Errorf("the rifts are %+v", r.Rifts)
	}
}

// An idle shard's database may stay where it is through any number of power cuts.
func TestAMemberWhoseDatabaseLiesInAVagueRiftPasses(t *testing.T) {
	h := &cluster.Holdings{Table: cluster.EpochTable{entry(3, 1), entry(99, 8)}, Database: entry(3, 7), Log: []cluster.Span{{First: 8, Last: 8}}, Last: entry(99, 8)}
	if write, rift := (state.Rifts{{Until: 50, Vague: true}}).LeftOut(h); rift != nil {
		t.Errorf("the entry %v counts as left out", write)
	}
}

// Epoch 2 dropped the entry 1.10. A recovery without epoch 2 took it up and committed it, and the next one returns to epoch 2.
func TestAWriteThatOnlyAnAbandonedRecoveryCommittedIsLeftOut(t *testing.T) {
	at := func(epoch cluster.Epoch, seq cluster.Seq) cluster.Position {
		return cluster.Position{Epoch: epoch, Seq: seq}
	}
	rifts := state.Rifts{}.After(cluster.EpochTable{at(1, 1)}, at(1, 10), 4).
		After(cluster.EpochTable{at(1, 1), at(2, 10)}, at(2, 20), 6)
	abandoned := &cluster.Holdings{Table: cluster.EpochTable{at(1, 1), at(4, 11)}, Database: at(1, 5), Last: at(4, 11)}
	if write, rift := rifts.LeftOut(abandoned); rift == nil || write != at(1, 10) {
		t.Errorf("the rifts %v find %v in the abandoned copy", rifts, write)
	}
	if write, rift := rifts.LeftOut(&cluster.Holdings{Table: cluster.EpochTable{at(1, 1)}, Database: at(1, 5), Last: at(1, 9)}); rift != nil {
		t.Errorf("the rifts %v find %v in a copy that the history has", rifts, write)
	}
}

// Epoch 3 was a seal that a running member vouched for, so the entries that epoch 4 dropped never committed.
func TestAReturnToALostHistoryDoubtsNothingFromBeforeTheFork(t *testing.T) {
	table := cluster.EpochTable{entry(2, 1), entry(4, 13), entry(6, 17)}
	rifts := state.Rifts{{End: entry(4, 15), Until: 8}}.After(table, entry(6, 17), 10)
	if lose(rifts, entry(2, 13), entry(2, 1)) || !lose(rifts, entry(4, 17), table[:2]...) || !lose(rifts, entry(8, 20), entry(8, 16)) {
		t.Errorf("the rifts are %v", rifts)
	}
}

// Epoch 2 dropped the entry 1.10. A recovery that the rebuilt service knows nothing of took it up, and committed it.
func TestARebuildDoubtsEveryEntryThatItsHistoryDropped(t *testing.T) {
	r := state.ShardRecord{Config: cluster.Config{Epoch: 50, Follows: 9}, Rebuilt: true}
	followEnding(&r, ending{table: cluster.EpochTable{entry(1, 1), entry(2, 10), entry(9, 20)}, end: entry(9, 25)}, &tally{forced: true})
	if abandoned := (cluster.EpochTable{entry(1, 1), entry(4, 11)}); !lose(r.Rifts, entry(4, 11), abandoned...) || lose(r.Rifts, entry(1, 9), entry(1, 1)) {
		t.Errorf("the rifts are %v", r.Rifts)
	}
}

func TestTheOpeningOfAnEpochThatIsKnownToHaveOpenedOverrulesEarlierWrites(t *testing.T) {
	r := state.ShardRecord{Config: cluster.Config{Epoch: 26, Follows: 24}}
	followEnding(&r, ending{table: cluster.EpochTable{entry(21, 1), entry(22, 71)}, end: entry(22, 71)}, &tally{forced: true, past: state.Past{{Epoch: 22, Opened: true}}})
	if lose(r.Rifts, entry(21, 73), entry(21, 1)) {
		t.Errorf("the rifts are %v", r.Rifts)
	}
}

// The head of epoch 7 left with writes in flight, and may be the only node that can assemble the shard.
func TestARebuildDoubtsTheLastDroppedEntriesOnlyWhileANodeIsSilent(t *testing.T) {
	for _, silent := range [][]*node{nil, {{}}} {
		r := state.ShardRecord{Config: cluster.Config{Epoch: 50, Follows: 8}, Rebuilt: true}
		followEnding(&r, ending{table: cluster.EpochTable{entry(7, 235), entry(8, 289)}, end: entry(8, 293)}, &tally{forced: true, unreported: silent})
		if lose(r.Rifts, entry(7, 306), entry(7, 235)) != (silent != nil) {
			t.Errorf("with %d silent nodes the rifts are %v", len(silent), r.Rifts)
		}
	}
}

// Epoch 3 lies in the vague rift and on both histories, which part only at epoch 9. Epoch 6 has dropped what epoch 5 never committed.
func TestAReturnToAHistoryKeepsWhatIsKnownAfterAVagueRift(t *testing.T) {
	rifts := state.Rifts{{End: entry(1, 2), Until: 4, Vague: true}, {End: entry(6, 30), Until: 11}}
	table := cluster.EpochTable{entry(1, 1), entry(3, 5), entry(5, 10), entry(6, 20), entry(9, 30)}
	rifts = rifts.After(table, entry(9, 30), 13)
	if rifts.Around(entry(5, 25)) != nil || rifts.Around(entry(3, 6)) == nil || rifts.Around(entry(6, 30)) == nil || rifts.Around(entry(11, 31)) == nil {
		t.Errorf("the rifts are %v", rifts)
	}
}

// A table is trimmed up to the first entry that the database lacks. A rebuild then knows nothing of the database's epoch.
func TestADatabaseThatItsLogFollowsIsOfTheSameHistory(t *testing.T) {
	table := cluster.EpochTable{entry(5, 20), entry(6, 30)}
	rifts := riftsOf(table, entry(6, 31), 21)
	for database, suspect := range map[cluster.Position]bool{entry(4, 19): false, entry(4, 18): true, entry(4, 20): true} {
		h := &cluster.Holdings{Table: table, Database: database, Log: []cluster.Span{{First: 20, Last: 31}}, Last: entry(6, 31)}
		if _, rift := rifts.LeftOut(h); (rift != nil) != suspect {
			t.Errorf("a database at %v lies in the rift %+v", database, rift)
		}
	}
}

// Epoch 7 never opened, and nor did the chain that a restarted service built on it.
func TestASecondRecoveryWithASurvivorDoubtsNoMoreThanTheFirst(t *testing.T) {
	for first, doubted := range map[cluster.Position]bool{entry(7, 39): false, entry(6, 30): true} {
		r := state.ShardRecord{Config: cluster.Config{Epoch: 901, Follows: 6}, Rifts: state.Rifts{{End: first, Until: 900}}}
		followEnding(&r, ending{table: cluster.EpochTable{entry(6, 20)}, end: entry(6, 28)}, &tally{survivor: true})
		if (r.Rifts.Around(entry(6, 38)) != nil) != doubted || r.Rifts.Around(entry(7, 40)) == nil {
			t.Errorf("after a rift from %v, the rifts are %v", first, r.Rifts)
		}
	}
}
