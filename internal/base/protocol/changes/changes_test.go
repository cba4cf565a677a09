package changes

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

var sample = Record{
	Cause: Committed, Partition: []byte("p"), ID: []byte("order"), Named: true, Verdict: []byte("verdict"),
	Joint: Joint{[][]byte{[]byte("p"), []byte("q")}, 3},
	Changes: []Change{
		{Space: Keys, Key: []byte("bag/"), Prefix: true},
		{Space: Keys, Key: []byte("save"), Value: wire.Value{Kind: wire.Bytes, Bytes: []byte{}, Deadline: 9}, Omitted: 5000},
		{Space: 'h', Key: []byte("gold"), Value: wire.Value{Kind: wire.Counter, Counter: -3}, Note: Note{wire.Value{}, true, []byte("from")}},
	},
}

func FuzzARecordSurvivesItsEncodings(f *testing.F) {
	f.Add(sample.AppendBody(nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		var r, again Record
		if r.DecodeBody(body) != nil {
			return
		}
		r.Verdict, body = nil, r.AppendBody(nil)
		if err := again.DecodeBody(AppendWithoutVerdict(nil, body)); err != nil || !bytes.Equal(again.AppendBody(nil), r.AppendBody(nil)) {
			t.Fatalf("%+v becomes %+v: %v", r, again, err)
		}
	})
}

func TestARecordReadsBack(t *testing.T) {
	var got Record
	if err := got.DecodeBody(sample.AppendBody(nil)); err != nil || !reflect.DeepEqual(got, sample) {
		t.Errorf("got %+v: %v", got, err)
	}
}

func FuzzAPollKeepsItsPlaces(f *testing.F) {
	all := Place{HashRange: cluster.AllHashes, Shard: 3, Version: 1 << 60, Copying: true, Row: "row"}
	f.Add((&Poll{Wait: time.Second, Places: append(all.With(Place{HashRange: cluster.HashOf("p").Alone(), Stage: Arriving}), all)}).Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var p, again Poll
		if p.Decode(encoded) != nil {
			return
		}
		if err := again.Decode(p.Append(nil)); err != nil || !slices.Equal(p.Places, again.Places) {
			t.Fatalf("%+v becomes %+v: %v", p, again, err)
		}
	})
}

func TestAnAnswerMustCoverExactlyWhatWasAsked(t *testing.T) {
	asked := Place{HashRange: cluster.HashRange{First: 10, Last: 20}}
	split := asked.With(Place{HashRange: cluster.Hash(15).Alone(), Shard: 1})
	for i, next := range [][]Place{split, nil, split[1:], split[:2], {split[0], split[2]}, {asked, asked}} {
		if _, err := DecodePages((&Page{Next: next}).AppendHeader(nil), []Place{asked}); (err == nil) != (i == 0) {
			t.Errorf("%+v gives %v", next, err)
		}
	}
}
