package packs

import (
	"context"

	"example.com/catena/internal/storage/store/disk"
)

// probesInPack is how many values are looked up in a pack whose list is read.
const probesInPack = 8

// SampleLive looks at about so many of the stored values. It visits the rows of those that are alive, with the bytes that each stands for.
func SampleLive(ctx context.Context, db *disk.DB, latest *Latest, probes int, visit func(row []byte, bytes int64)) error {
	tables, err := listPacks(db)
	if err != nil {
		return err
	}
	// Packs are sampled by their sizes, as their values then are.
	packs, byName, total := make([]item, len(tables)), map[string]disk.Table{}, 0
	for i, table := range tables {
		packs[i], byName[string(table.First)], total = item{table.First, int(table.Size)}, table, total+int(table.Size)
	}
	for _, chosen := range sample(packs, probes/probesInPack) {
		table := byName[string(chosen.name)]
		items, err := readList(db, table.First, table.Last)
		if err == nil {
			items, err = keepLive(ctx, db, latest, sample(items, probes*chosen.size/total+1), func([]byte) bool { return false })
		}
		if err != nil {
			return err
		}
		for _, v := range items {
			_, row, _, err := splitName(v.name)
			if err != nil {
				return err
			}
			visit(row, int64(float64(v.size)*float64(chosen.size)/float64(table.Size)))
		}
	}
	return nil
}
