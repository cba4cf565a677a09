package plan

import (
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestTheMapHasTheRangesThatAHeadLastReported(t *testing.T) {
	w := newWorld(t, 4, 4, 2, Options{})
	table := cluster.RangeTable{{HashRange: cluster.HashRange{First: 3, Last: 9}, Shard: 1, Since: 5}}
	say := func(place int, epochsAgo cluster.Epoch, said, want cluster.RangeTable) {
		t.Helper()
		w.planner.Report(w.now, w.chain(0)[place].Peer, cluster.Report{Epoch: w.config(0).Epoch - epochsAgo, Ranges: &said})
		w.run(time.Second)
		w.want(slices.Equal(w.config(0).Ranges, want), "member %d has said %v, and the map has %v", place, said, w.config(0).Ranges)
	}
	say(1, 0, table, nil)
	say(0, 1, table, nil)
	say(0, 0, cluster.RangeTable{{Shard: 2, Since: 5}}, nil)
	say(0, 0, table, table)
	w.want(slices.Equal(nextEpoch(w.state.Shard(0), nil).Config.Ranges, table), "a seal forgets the ranges")
	say(0, 0, nil, nil)
}

func TestNoChangeOfOwnerIsLostUnnoticed(t *testing.T) {
	for name, c := range map[string]struct {
		spells        []cluster.Spell
		lost          cluster.Seq
		opens, doubts bool
	}{
		"amid a spell":                       {spells: []cluster.Spell{1}, opens: true, doubts: true},
		"a late report of an earlier end":    {spells: []cluster.Spell{3, 2}, opens: true, doubts: true},
		"after a spell":                      {spells: []cluster.Spell{1, 2}, opens: true},
		"after a spell that all copies lack": {spells: []cluster.Spell{1, 2}, lost: 1e6},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 3, 2, Options{})
			w.state.Shard(0).Config.Count = 2
			chain, epoch := w.chain(0), w.config(0).Epoch
			for _, spell := range c.spells {
				end := cluster.Position{Epoch: epoch, Seq: chain[0].copies[0].last() + c.lost}
				w.planner.Report(w.now, chain[0].Peer, cluster.Report{Epoch: epoch, Spell: spell, Committed: end})
				w.commit(w.planner.Plan(w.now), nil)
			}
			w.elect()
			w.kill(chain...)
			for _, m := range chain {
				w.start(m)
			}
			w.run(time.Minute)
			config := w.config(0)
			w.want(config.Open == c.opens && config.Doubt > 0 == c.doubts, "after a power cut the shard has %+v", config)
		})
	}
}

func TestAShardIsDoubtedIfAnotherHasItsRangeWithNoSpellOnRecord(t *testing.T) {
	for spell := range cluster.Spell(2) {
		w := newWorld(t, 3, 3, 2, Options{})
		w.state.Shard(0).Config.Count, w.state.Shard(0).Config.Spell = 2, spell
		table := cluster.RangeTable{{HashRange: cluster.HashRange{First: 3, Last: 9}, Shard: 1, Since: 5}}
		w.planner.Report(w.now, w.chain(1)[0].Peer, cluster.Report{Shard: 1, Epoch: w.config(1).Epoch, Ranges: &table})
		w.run(time.Second)
		w.want(w.config(0).Doubt > 0 != spell.Moving(), "the former owner has %+v", w.config(0))
	}
}

func TestARangeIsLostOnlyIfNoShardHasItOrMayBeTakingIt(t *testing.T) {
	w := newWorld(t, 3, 3, 2, Options{})
	moved := cluster.RangeTable{{HashRange: cluster.HashRange{First: 3, Last: 9}, Shard: 1, Since: 5}}
	say := func(id cluster.ShardID, table cluster.RangeTable, spell cluster.Spell, want ...cluster.HashRange) {
		t.Helper()
		w.planner.Report(w.now, w.chain(id)[0].Peer, cluster.Report{Shard: id, Epoch: w.config(id).Epoch, Ranges: &table, Spell: spell})
		w.commit(w.planner.Plan(w.now), nil)
		w.want(slices.Equal(w.planner.Status.LostRanges(), want), "%v are lost, and not %v", w.planner.Status.LostRanges(), want)
	}
	say(0, nil, 0)
	say(0, moved, 1)
	say(1, moved, 0)
	say(0, moved, 2)
	say(1, nil, 0, moved[0].HashRange)
}
