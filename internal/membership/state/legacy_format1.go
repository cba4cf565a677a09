package state

import (
	"example.com/catena/internal/base/protocol/cluster"
)

// format1 is what a shard's record had in place of its rifts: the histories that forced recoveries chose. In each the seal owns all after the end.
type format1 struct {
	LateTables   []chosenHistory `json:"late,omitempty"`
	CheckedTable chosenHistory   `json:"checked,omitzero"`
}

type chosenHistory struct {
	Table cluster.EpochTable `json:"table"`
}

// upgraded returns a record of that format in the present one.
func (r *ShardRecord) upgraded(format int) *ShardRecord {
	if format >= Format {
		return r
	}
	next, table := *r, r.CheckedTable.Table
	next.format1, next.Tracing = format1{}, TracingDue
	for _, late := range r.LateTables {
		if late.Table.Newest() > table.Newest() || late.Table.Newest() == table.Newest() && len(late.Table) > len(table) {
			table = late.Table
		}
	}
	if len(table) > 0 {
		seal := table[len(table)-1]
		before, end := table[:len(table)-1], Previous(table, seal)
		next.Rifts = RiftsIn(before).After(before, end, seal.Epoch+1)
		// A word that stands was given for no less than that recovery chose.
		if r.HasWord() && seal.Epoch > r.Config.LastOpened() {
			next.Reach = r.Tip(before, end)
		}
	}
	// An order to discard was bound to no copy.
	next.Config.Discard = nil
	next.ForgetDiscards()
	return &next
}

// Tracing says whether a shard of format 1 has yet taken its rifts from its table, which its next recovery does.
// It is empty in a shard that had no record of format 1, or whose record release 0.5.0 upgraded.
type Tracing string

// The stages of tracing.
const (
	TracingDue  Tracing = "due"
	TracingDone Tracing = "done"
)
