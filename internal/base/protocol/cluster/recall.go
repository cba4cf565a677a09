package cluster

// Recollection is what a rebuild of the service takes from a running node's map. Memos
// are only for the shards that a node has held, and a map speaks of all.
type Recollection struct {
	// Opened is Config.LastOpened. The rest are as in a Config.
	Opened     Epoch        `json:"opened,omitzero"`
	Switches   uint64       `json:"switches,omitzero"`
	LastFrozen bool         `json:"last_frozen,omitzero"`
	Cessions   Cessions     `json:"cessions,omitempty"`
	Feed       FeedSettings `json:"feed,omitzero"`
}

// Recall returns one for each shard, in order.
func (m *Map) Recall() []Recollection {
	all := make([]Recollection, len(m.Shards))
	for id, c := range m.Shards {
		all[id] = Recollection{Opened: c.LastOpened(), Switches: c.Switches, LastFrozen: c.LastFrozen, Cessions: c.Cessions, Feed: c.Feed}
	}
	return all
}

// Firsthand is what a run keeps of the last map that a leader gave it. A map from a peer
// may be of another history, and so does not show which one the run has followed.
type Firsthand struct {
	Version MapVersion
	// Opened has each shard's Config.LastOpened.
	Opened []Epoch
}

// Firsthand is for a map that came from a leader.
func (m *Map) Firsthand() *Firsthand {
	f := &Firsthand{m.Version, make([]Epoch, len(m.Shards))}
	for id, c := range m.Shards {
		f.Opened[id] = c.LastOpened()
	}
	return f
}

// Of returns a shard's epoch, or zero if f is nil or lacks the shard.
func (f *Firsthand) Of(id ShardID) Epoch {
	if f == nil || int(id) >= len(f.Opened) {
		return 0
	}
	return f.Opened[id]
}
