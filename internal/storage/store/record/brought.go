package record

import (
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/ids"
)

// brought is what another cluster's rows ask of the shard that takes them, from a backup or from an archive alike.
type brought struct {
	needs release.Level
	// These are the least that the meta's must be, so that calls look for the remnants and the markers.
	earliest, copied ids.Millis
}

func (b *brought) take(row *Row) {
	if b.needs = max(b.needs, row.Needs()); row.Kind == NamedIDRow {
		b.earliest, b.copied = max(b.earliest, EarliestIn(&row.Value)), max(b.copied, CopiedIn(&row.Value))
	}
}

func (b *brought) rowsNeed() release.Level { return b.needs }

func (b *brought) raise(m *Meta) {
	m.Earliest, m.Copied = max(m.Earliest, b.earliest), max(m.Copied, b.copied)
}

// LevelOfRows returns the least level at which a shard may log the rows that a record brings from another cluster.
func LevelOfRows(r Record) release.Level {
	if foreign, ok := r.(interface{ rowsNeed() release.Level }); ok {
		return foreign.rowsNeed()
	}
	return release.Level0
}
