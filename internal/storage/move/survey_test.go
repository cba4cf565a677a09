package move

import (
	"slices"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestAnEmptiedShardLearnsWhereItHadPassedARangeOn(t *testing.T) {
	const emptied, founder, owner = 0, 1, 2
	own := cluster.Owners{Founders: 2}
	passed, other := cluster.AllHashes.Last.Alone(), (cluster.AllHashes.Last - 1).Alone()
	tables := map[cluster.ShardID]cluster.RangeTable{
		founder: {{HashRange: other, Shard: owner, Since: 5}, {HashRange: passed, Shard: emptied, Since: 10}},
		owner:   {{HashRange: other, Shard: owner, Since: 6}, {HashRange: passed, Shard: owner, Since: 20}},
	}
	s := NewSurvey(emptied, 3, 1)
	for !s.Complete() {
		from := s.Awaited()[0]
		s.Take(&Message{From: from, Query: s.Query, Body: (&Standing{Words: tables[from]}).Append(nil)})
	}
	yields := slices.DeleteFunc(s.Conclude(own, new(State), false), func(m Message) bool { return m.Verb != Yield })
	if len(yields) != 1 || yields[0].HashRange != passed || yields[0].To != owner || yields[0].Version != 20 {
		t.Errorf("it notes %+v", yields)
	}
}
