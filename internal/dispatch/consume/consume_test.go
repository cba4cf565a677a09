package consume

import (
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

func at(version wire.Version) changes.Place {
	return changes.Place{HashRange: cluster.AllHashes, Version: version}
}

func TestAPartCatchesUpOnceTheEarlierHoldsHaveApplied(t *testing.T) {
	p := &part{Place: at(0)}
	for _, step := range []struct {
		read, newest, held wire.Version
		caughtUp           bool
	}{{10, 10, 9, false}, {12, 12, 10, false}, {13, 15, 11, false}, {15, 20, 11, true}} {
		p = p.after(&changes.Page{Next: []changes.Place{at(step.read)}, Newest: step.newest, Held: step.held}, time.Now())[0]
		if p.caughtUp() != step.caughtUp {
			t.Fatalf("after %+v the part is %+v", step, p)
		}
	}
}

func TestThePageThatFindsARangeProvesNothing(t *testing.T) {
	for _, stage := range []changes.Stage{changes.Arriving, changes.Starting} {
		p, page := &part{Place: changes.Place{HashRange: cluster.AllHashes, Stage: stage}}, &changes.Page{Next: []changes.Place{at(10)}, Newest: 10}
		if p = p.after(page, time.Now())[0]; p.caughtUp() {
			t.Errorf("a place of stage %d has caught up, though the range may have come after the node has looked for holds", stage)
		}
		if !p.after(page, time.Now())[0].caughtUp() {
			t.Errorf("the next page does not do for stage %d", stage)
		}
	}
}

func TestAStartGoesBackToTheShardThatHasSentIt(t *testing.T) {
	p := &part{Place: changes.Place{Shard: 1, Stage: changes.Starting}}
	for _, next := range []changes.Place{{Stage: changes.Starting, Version: 7}, {Stage: changes.Starting, Version: 7}, {Shard: 2, Stage: changes.Arriving, Version: 7}} {
		p = p.after(&changes.Page{Next: []changes.Place{next}}, time.Now())[0]
	}
	if p.Place != (changes.Place{Shard: 1, Stage: changes.Arriving, Version: 7}) {
		t.Errorf("the place is %+v", p.Place)
	}
}

func TestAStartThatGoesFurtherBackIsNotOverdue(t *testing.T) {
	p := &part{Place: changes.Place{Shard: 1, Stage: changes.Starting, Version: 7}, askedAt: time.Now()}
	for version, further := range map[wire.Version]bool{0: false, 5: true, 7: false} {
		next := p.after(&changes.Page{Next: []changes.Place{{Stage: changes.Starting, Version: version}}}, time.Now())[0]
		if next.askedAt.IsZero() != further || next.sender != 1 {
			t.Errorf("at version %d the part is %+v", version, *next)
		}
	}
}

func TestACursorAmidABatchPassesNoLaterRecord(t *testing.T) {
	cursor := func(p changes.Place) Cursor { return Cursor{Places: []changes.Place{p}} }
	moved, copying := at(9), at(1)
	moved.Shard, copying.Copying = 1, true
	ordered := []Step{{5, 2}, {6, 4}, {5, 7}}
	for name, c := range map[string]struct {
		from, to changes.Place
		batch    []Step
		want     changes.Place
	}{
		"in order":     {at(1), at(9), ordered, at(4)},
		"in two pages": {at(1), at(9), []Step{{5, 2}, {5, 7}, {6, 4}}, at(1)},
		"moved":        {at(1), moved, ordered, at(1)},
		"copying":      {copying, copying, ordered, copying},
	} {
		if got := cursor(c.from).Amid(cursor(c.to), c.batch, 2); !slices.Equal(got.Places, []changes.Place{c.want}) {
			t.Errorf("%s: the places are %+v", name, got.Places)
		}
	}
}
