package cluster

import "sort"

// EpochTable says which epoch owns each sequence number in one history. Each
// element is an epoch's opening entry, in rising order of both fields; the
// epoch owns the numbers from there up to the next opening.
type EpochTable []Position

// Owner returns the epoch that owns seq, or zero if the table starts later.
func (t EpochTable) Owner(seq Seq) Epoch {
	i := sort.Search(len(t), func(i int) bool { return t[i].Seq > seq })
	if i == 0 {
		return 0
	}
	return t[i-1].Epoch
}

// Has reports whether the entry at p belongs to this history.
func (t EpochTable) Has(p Position) bool { return t.Owner(p.Seq) == p.Epoch }

// History is what a replica stores about a shard beside the entries.
type History struct {
	// Promised is the highest epoch or seal that the replica has acted on. It
	// refuses lower ones, also after a restart.
	Promised Epoch
	// Table covers every entry that the replica's log holds.
	Table EpochTable
}
