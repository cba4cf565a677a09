package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// lineage returns table behind the epochs that were trimmed from it, as far as any piece still has them.
// Two histories that share an entry share all before it.
func lineage(table cluster.EpochTable, pieces []piece) cluster.EpochTable {
	for len(table) > 0 {
		first := table[0]
		i := slices.IndexFunc(pieces, func(c piece) bool { return slices.Index(c.Table, first) > 0 })
		if i < 0 {
			break
		}
		older := pieces[i].Table
		table = slices.Concat(older[:slices.Index(older, first)], table)
	}
	return table
}
