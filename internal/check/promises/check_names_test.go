package promises

import (
	"slices"
	"testing"
	"time"
)

// soundNames has two calls that apply under one name, 10 s apart, and one that finds it taken.
func soundNames() sample {
	under := func(id string, tag int64) *call {
		c := write(id, tag)
		c.Name, c.Keep = sharedPrefix+"1", 5*time.Second
		return c
	}
	first, taken, second := under("first", 1), under("taken", 2), under("second", 3)
	restored := &call{Kind: restoredCall, Looks: []look{{Items: []item{counter(countKey, 1, 10), receipt(1, 10)}}},
		Repeated: map[string]reply{"first": {Outcome: tooOld}, "second": done(90, 2, 3)}}
	return sample{
		"first":    first.at(1, 2, done(10, 1, 1)),
		"taken":    taken.at(3, 4, reply{Outcome: invalid, Reason: idReused}),
		"replay":   first.again(commitCall).at(4, 5, replayed(done(10, 1, 1))),
		"late":     first.again(commitCall).at(8, 9, reply{Outcome: tooOld}),
		"restored": restored.at(10, 10, done(0)),
		"second":   second.at(11, 12, reply{Outcome: unknown}),
		"receipts": (&call{Kind: receiptsCall, Looks: []look{{Items: []item{receipt(1, 10), receipt(3, 20)}}}}).at(90, 91, done(0)),
	}
}

func TestEachFaultOfASharedNameIsFound(t *testing.T) {
	receipts := func(s sample) *[]item { return &s["receipts"].Looks[0].Items }
	for name, c := range map[string]struct {
		spoil func(sample)
		want  string
	}{
		"none":                            {func(sample) {}, ""},
		"a late attempt applies":          {func(s sample) { s["late"].Reply = done(15, 2, 1) }, promiseFinal},
		"it applies with no answer":       {func(s sample) { s["late"].Reply.Outcome, (*receipts(s))[0].Version = unknown, 15 }, promiseDurable},
		"a call applies after TOO_OLD":    {func(s sample) { s["late"].at(0, 0, s["late"].Reply) }, promiseNoEffect},
		"a call that was turned away ran": {func(s sample) { *receipts(s) = append(*receipts(s), receipt(2, 15)) }, promiseNoEffect},
		"a name ends early":               {func(s sample) { s["second"].at(4, 5, done(20, 2, 3)) }, promiseKept},
		"a new name is taken":             {func(s sample) { s["taken"].at(0, 0, s["taken"].Reply) }, promiseFree},
		"a restore drops a mark":          {func(s sample) { s["restored"].Repeated["first"] = done(90, 2, 1) }, promiseOneCall},
		"and the repeat is replayed":      {func(s sample) { s["restored"].Repeated["first"] = replayed(done(90, 2, 1)) }, promiseOneCall},
	} {
		s := soundNames()
		c.spoil(s)
		wantBroken(t, name, c.want, s.check())
	}
}

func TestALateAttemptAfterAPartitionsRestoreIsFound(t *testing.T) {
	for got, want := range map[string]string{tooOld: "", applied: promiseOneCall} {
		d := soundRewind()
		d.late = slices.Clone(d.retries)
		d.late[1] = d.writes[1].again(commitCall).at(55, 56, reply{Outcome: got})
		wantBroken(t, got, want, d.check())
	}
}
