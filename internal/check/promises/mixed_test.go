package promises

import (
	"slices"
	"testing"
)

func TestEachFaultOfAnImportIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*call)
		want  string
	}{
		"none":                       {func(*call) {}, ""},
		"a backup with new versions": {func(r *call) { r.Via = viaBackup }, promiseRestored},
		"another value":              {func(r *call) { r.Looks[0].Items[1].Value = "z" }, promiseRestored},
		"a lost key":                 {func(r *call) { r.Looks[0].Items = r.Looks[0].Items[1:] }, promiseRestored},
		"a state before the export":  {func(r *call) { r.at(36, 37, r.Reply) }, promiseRestored},
		"a lost ID":                  {func(r *call) { r.Recalled["move"] = reply{Outcome: unknown, Reason: noOutcome} }, promiseRecalled},
	} {
		s := soundHistory()
		s["imported"] = (&call{
			Kind: restoredCall, Via: viaImport, Recalled: map[string]reply{"move": s["resolve"].Reply},
			Looks: []look{{Items: []item{text("a/2", "x", 7), text("b", "y", 7), counter(countKey, 2, 7), receipt(1, 7), receipt(2, 7)}}},
		}).at(17, 18, done(0))
		c.spoil(s["imported"])
		wantBroken(t, name, c.want, s.check())
	}
}

func TestARestoredCommitOverPartitionsWithoutItsIDIsFound(t *testing.T) {
	s := soundSpans()
	restored := *s["last"]
	restored.Kind, restored.Recalled = restoredCall, map[string]reply{}
	s["restored"] = &restored
	for _, c := range s {
		if c.Kind == commitCall && c.Reply.Outcome == applied {
			restored.Recalled[c.ID] = replayed(c.Reply)
		}
	}
	wantBroken(t, "all IDs", "", s.checkSpans())
	for id := range restored.Recalled {
		restored.Recalled[id] = reply{Outcome: unknown, Reason: noOutcome}
	}
	wantBroken(t, "no IDs", promiseRecalled, s.checkSpans())
}

func TestAWrongValueInTheFeedIsFoundThoughItIsReplacedLater(t *testing.T) {
	for got, want := range map[item]string{
		text("a/1", "x", 10): "", text("a/1", "z", 10): promiseFeedState,
		{Key: "a/1", Kind: omittedKind, Version: 10}: promiseFeedState, {Key: "a/1", Version: 10}: promiseFeedState,
	} {
		s := soundHistory()
		s["fed"] = (&fed{version: 10, changes: []fedChange{{item: got}}}).asCall("")
		wantBroken(t, show(got), want, s.check())
	}
}

func TestAFeedThatCatchesUpTooEarlyIsFound(t *testing.T) {
	for opened, want := range map[int64]string{25e8: "", 4e9: promiseCaughtUp} {
		c := &consumer{prefixes: []string{""}, wholeSince: 1, wholeUpTo: opened, partitions: map[string]*mirror{}}
		c.take(fed{id: "a", version: 1})
		c.checkAgainst([]*call{write("a", 1).at(2, 3, done(1))})
		wantBroken(t, show(opened), want, c.violations)
	}
}

func TestEachKindOfWriteThatDoesNotGetOnIsFound(t *testing.T) {
	var calls []*call
	for _, via := range []string{"go", "http://a", "grpc://a", "batch://a", "stream://a"} {
		c := write(via, 1).at(2, 3, done(1))
		c.Via, calls = via, append(calls, c)
	}
	if demandWrites(calls, 1e9) == nil {
		t.Error("no write spans partitions, and that passes")
	}
	calls[0].Spans, calls[0].Partition = true, north
	if err := demandWrites(calls, 1e9); err != nil {
		t.Error(err)
	}
	if demandWrites(calls, 25e8) == nil {
		t.Error("earlier writes pass")
	}
	for i, c := range calls {
		if demandWrites(slices.Delete(slices.Clone(calls), i, i+1), 1e9) == nil {
			t.Errorf("no write by %s passes", c.Via)
		}
	}
}

func TestAConsumerThatLacksOneBeaconIsFound(t *testing.T) {
	l, c := new(workload), &consumer{partitions: map[string]*mirror{}}
	for i := range beacons {
		if l.demandBeacons(c, 7) == nil {
			t.Fatalf("%d beacons pass", i)
		}
		c.take(fed{partition: l.beacon(i), version: 1, changes: []fedChange{{item: counter(beaconKey, 7, 1)}}})
	}
	if err := l.demandBeacons(c, 7); err != nil {
		t.Error(err)
	}
}
