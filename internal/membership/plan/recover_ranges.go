package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// noteRanges publishes the range table of an open epoch's head. It replaces the last one whatever
// that said, so a word that a recovery has lost leaves the map too.
func (j *recoverer) noteRanges(s *shard) {
	config := &s.record.Config
	if !config.Open {
		return
	}
	head := s.claim(s.members[0], config.Members[0].Peer)
	table := head.Table()
	unknown := func(o cluster.Ownership) bool { return int(o.Shard) >= len(j.shards) }
	if head.Epoch != config.Epoch || head.Damaged || slices.ContainsFunc(table, unknown) {
		return
	}
	if !slices.Equal(table, config.Ranges) {
		j.doubtFormerOwners(s, table)
		j.edit(s, func(r *state.ShardRecord) { r.Config.Ranges = table })
	}
	switch {
	case head.Spell == 0, config.SpellIn == config.Epoch && head.Spell <= config.Spell:
	case head.Spell.Moving():
		j.edit(s, func(r *state.ShardRecord) { r.Config.Spell, r.Config.SpellIn = head.Spell, head.Epoch })
	case config.Spell.Moving():
		j.edit(s, func(r *state.ShardRecord) {
			r.Config.Spell, r.Config.SpellIn, r.Evidence.Committed = 0, 0, later(r.Evidence.Committed, head.Committed)
		})
	}
}

// doubtFormerOwners closes the shards from which s has gained a range, if no spell of theirs is on record.
// The service has then gone back to older folders, and their copies may have too.
func (j *recoverer) doubtFormerOwners(s *shard, table cluster.RangeTable) {
	recorded := func(of *shard) cluster.Owners {
		return cluster.Owners{Founders: j.settings.Shards, Moved: of.record.Config.Ranges}
	}
	for _, word := range table {
		if word.Shard != s.id || slices.Equal(recorded(s).RangesOf(s.id, word.HashRange), []cluster.HashRange{word.HashRange}) {
			continue
		}
		for _, other := range j.shards {
			owners := recorded(other)
			earlier := func(r cluster.HashRange) bool { return owners.At(r.First).Since < word.Since }
			if other != s && !other.record.Config.Spell.Moving() && slices.ContainsFunc(owners.RangesOf(other.id, word.HashRange), earlier) {
				j.edit(other, doubtRanges)
			}
		}
	}
}

// doubtRanges closes the shard until it has compared its ranges with all others', if ranges may move.
func doubtRanges(r *state.ShardRecord) {
	if r.Config.Count > 0 {
		r.Config.Doubt = r.Config.Epoch
	}
}
