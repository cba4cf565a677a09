package state

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// A new epoch that a running member vouches for drops only entries that never committed. Any other recovery
// goes by folders, which may be older copies, so what follows its end may have been acknowledged. A shard
// remembers each such place for good. That judges a copy of any age, with no table of the epochs in between.

// Rift is the entries that one recovery left out, if there were any: all after End and before the epoch Until.
type Rift struct {
	End   cluster.Position `json:"end,omitzero"`
	Until cluster.Epoch    `json:"until"`
	// Vague says that the service has forgotten which of those entries the history has.
	Vague bool `json:"vague,omitempty"`
}

// Rifts are those of the shard's present history, oldest first. They do not overlap.
type Rifts []Rift

// MaxRifts bounds a shard's record. Beyond it the oldest become one vague rift. A rebuild
// finds one before each of the 128 epochs in a table, and as many recoveries may follow.
const MaxRifts = 256

// Around returns the rift that an entry lies in, or nil.
func (rifts Rifts) Around(at cluster.Position) *Rift {
	for i, rift := range rifts {
		if at.Compare(rift.End) > 0 && at.Epoch < rift.Until {
			return &rifts[i]
		}
	}
	return nil
}

// Until returns the first epoch after the last rift. Only a copy that has been looked at takes part in that or a later one.
func (rifts Rifts) Until() cluster.Epoch {
	if len(rifts) == 0 {
		return 0
	}
	return rifts[len(rifts)-1].Until
}

// After returns the rifts of a history that goes on from the entry end of that table in the epoch until.
func (rifts Rifts) After(table cluster.EpochTable, end cluster.Position, until cluster.Epoch) Rifts {
	if back := rifts.Around(end); back != nil && back.End.Epoch != end.Epoch {
		rifts = rifts.returnTo(table)
	}
	rifts = slices.DeleteFunc(slices.Clone(rifts), func(rift Rift) bool { return rift.Until > end.Epoch })
	rifts = append(rifts, Rift{End: end, Until: until})
	if extra := len(rifts) - MaxRifts; extra > 0 {
		rifts[extra] = rifts[:extra+1].blurred()
		rifts = rifts[extra:]
	}
	return rifts
}

// blurred returns one vague rift that covers all of these.
func (rifts Rifts) blurred() Rift { return Rift{End: rifts[0].End, Until: rifts.Until(), Vague: true} }

// returnTo returns the rifts of a history that was given up. Its own are forgotten, but not those from before it parted from the present one.
func (rifts Rifts) returnTo(table cluster.EpochTable) Rifts {
	var shared cluster.Epoch
	for _, opening := range table {
		// A vague rift also covers entries of the present history.
		if rift := rifts.Around(opening); rift == nil {
			shared = opening.Epoch
		} else if !rift.Vague {
			break
		}
	}
	return slices.Concat(
		slices.DeleteFunc(slices.Clone(rifts), func(rift Rift) bool { return rift.Until > shared }),
		slices.DeleteFunc(RiftsIn(table), func(rift Rift) bool { return rift.Until <= shared }),
	)
}

// RiftsIn returns all the rifts that the history of a table may have. There may be one before any
// epoch, even with no seal between: a recovery of another history may have taken up, and so committed, what that epoch dropped.
func RiftsIn(table cluster.EpochTable) (rifts Rifts) {
	for i, opening := range table {
		switch {
		case i > 0:
			rifts = append(rifts, Rift{End: Previous(table, opening), Until: opening.Epoch})
		case opening.Epoch > 1:
			rifts = append(rifts, Rift{Until: opening.Epoch, Vague: opening.Seq > 1})
		}
	}
	return rifts
}

// UntilLastGap drops the rifts after the last that has room for another history's epochs.
// Their entries can have been taken up only by a history that is newer than all of these.
func (rifts Rifts) UntilLastGap() Rifts {
	for n := len(rifts); n > 0 && rifts[n-1].Until == rifts[n-1].End.Epoch+1; n-- {
		rifts = rifts[:n-1]
	}
	return rifts
}

// LeftOut returns the last write of a copy that lies in a rift, and that rift, or nil. A log does not tell
// which of its entries were committed, so any entry but an opening counts.
func (rifts Rifts) LeftOut(h *cluster.Holdings) (cluster.Position, *Rift) {
	// A salvage may have begun the table in the middle of an epoch, so a logged entry at its start may be a write.
	logsStart := len(h.Log) > 0 && h.Log[0].First == h.Table.Start() && h.Table.Start() > 1
	opens := func(at cluster.Position) bool {
		i := slices.Index(h.Table, at)
		return i > 0 || i == 0 && !logsStart
	}
	suspects := []cluster.Position{h.Last}
	if !h.Table.Has(h.Database) && (!logsStart || h.Database.Seq+1 != h.Table.Start()) {
		// It may be of another history than the log, unless that goes on right behind it.
		suspects = append(suspects, h.Database)
	}
	for _, last := range suspects {
		for opens(last) && rifts.Around(last) != nil {
			last = Previous(h.Table, last)
		}
		// The copy's own table may have been trimmed, and then says nothing of the writes in its database.
		if last.Epoch == 0 && last.Seq > 0 {
			last = h.Database
		}
		if rift := rifts.Around(last); rift != nil {
			return last, rift
		}
	}
	return cluster.Position{}, nil
}

// Previous returns the entry before at. Its epoch is zero if the table does not speak of it.
func Previous(table cluster.EpochTable, at cluster.Position) cluster.Position {
	return cluster.Position{Epoch: table.Owner(at.Seq - 1), Seq: at.Seq - 1}
}
