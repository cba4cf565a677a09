package plan

import (
	"fmt"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
)

// Format is the version of the JSON forms of State and Change that is written. All earlier ones are read.
const Format = 2

// formatAt is that of a change which pins the level, and of all later snapshots. Only its number differs.
func formatAt(pinned release.Level) int { return Format + int(pinned) }

// CheckFormat says why a change or a snapshot of that format cannot be read.
func CheckFormat(what string, format int) error {
	if newest := formatAt(release.Highest); format < 1 || format > newest {
		return fmt.Errorf("membership %s format %d is unknown: this version reads formats 1 to %d", what, format, newest)
	}
	return nil
}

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
