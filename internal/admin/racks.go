package admin

// Spread says whether a chain is in too few racks. Only a current status has it.
type Spread struct {
	// Crowded says that its members span fewer racks than the cluster has for them.
	Crowded bool `json:"crowded,omitempty"`
	// OneRack says that its full members share a rack, although it needs two.
	OneRack bool `json:"one_rack,omitempty"`
	// NeedsRack says that it needs a second rack, and no node of one can join.
	NeedsRack bool `json:"needs_rack,omitempty"`
}

// Crowded lists the shards that have all their full copies, in fewer racks than they should.
func (s *Status) Crowded() (shards []*Shard) {
	for i := range s.Shards {
		if shard := &s.Shards[i]; shard.Crowded && shard.Condition(s.Settings.Replicas) <= Moving {
			shards = append(shards, shard)
		}
	}
	return shards
}
