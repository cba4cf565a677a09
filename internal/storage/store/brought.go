package store

import (
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/storage/store/ids"
)

// brought is what another cluster's rows ask of the shard that takes them, from a backup or from an archive alike.
type brought struct {
	needs release.Level
	// earliest is the latest time in a mark.
	earliest ids.Millis
}

func (b *brought) take(row *Row) {
	if b.needs = max(b.needs, row.Needs()); row.Kind == NamedIDRow {
		b.earliest = max(b.earliest, earliestIn(&row.Value))
	}
}

func (b *brought) rowsNeed() release.Level { return b.needs }

func (b *brought) raise(m *meta) { m.earliest = max(m.earliest, b.earliest) }
