package cluster

import (
	"math"
	"slices"
	"sort"
)

// EpochTable says which epoch owns each sequence number in one history. Each
// element is an epoch's opening entry, in rising order of both fields; the
// epoch owns the numbers from there up to the next opening. The oldest epochs may
// have been trimmed away.
type EpochTable []Position

// openedBy counts the epochs that open at or before seq.
func (t EpochTable) openedBy(seq Seq) int {
	return sort.Search(len(t), func(i int) bool { return t[i].Seq > seq })
}

// Owner returns the epoch that owns seq, or zero if the table starts later.
func (t EpochTable) Owner(seq Seq) Epoch {
	i := t.openedBy(seq)
	if i == 0 {
		return 0
	}
	return t[i-1].Epoch
}

// Has reports whether the entry at p belongs to this history.
func (t EpochTable) Has(p Position) bool { return p.Epoch != 0 && t.Owner(p.Seq) == p.Epoch }

// Newest returns the last epoch of the table, or zero if it is empty.
func (t EpochTable) Newest() Epoch {
	if len(t) == 0 {
		return 0
	}
	return t[len(t)-1].Epoch
}

// Start is the first number that the table speaks of.
func (t EpochTable) Start() Seq {
	if len(t) == 0 {
		return 1
	}
	return t[0].Seq
}

// Branch returns a new table that follows t up to opening, and gives that
// epoch everything from there on.
func (t EpochTable) Branch(opening Position) EpochTable {
	return append(slices.Clip(t[:t.openedBy(opening.Seq-1)]), opening)
}

// Trim leaves out the epochs that ended before floor, but keeps the newest keep.
func (t EpochTable) Trim(floor Seq, keep int) EpochTable {
	return t[max(min(t.openedBy(floor)-1, len(t)-keep), 0):]
}

// Fork returns the first number that both tables speak of and give to different
// epochs, or the greatest Seq if there is none. Histories never meet again.
func (t EpochTable) Fork(u EpochTable) Seq {
	start, fork := max(t.Start(), u.Start()), Seq(math.MaxUint64)
	for _, pair := range [...][2]EpochTable{{t, u}, {u, t}} {
		for _, opening := range pair[0] {
			if seq := max(opening.Seq, start); pair[0].Owner(seq) != pair[1].Owner(seq) {
				fork = min(fork, seq)
				break
			}
		}
	}
	return fork
}

// History is what a replica stores about a shard beside the entries.
type History struct {
	// Promised is the highest epoch or seal that the replica has acted on. It
	// refuses lower ones, also after a restart.
	Promised Epoch
	// Table covers every entry that the replica's log holds.
	Table EpochTable
}
