package store

import (
	"slices"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/rows"
)

// SomePartitions returns up to limit of the partitions that have keys on disk, and fewer
// if it cannot read them. Any goroutine but the owner may call it.
func (s *tenant) SomePartitions(limit int) (partitions [][]byte) {
	d := s.database()
	if !d.enter() {
		return nil
	}
	defer d.leave()
	if d.disk == nil {
		return nil
	}
	start, end := Selection{KeysOnly: true}.bounds()
	for found := true; found && len(partitions) < limit; {
		found = false
		_ = d.disk.Read(func(r *disk.Reader) error {
			return r.Scan(start, end, func(key, _ []byte) (bool, error) {
				if name, _, _ := rows.SplitStored(key); len(name) > 0 {
					partitions, found = append(partitions, slices.Clone(name)), true
				}
				return false, nil
			})
		})
		if found {
			start = wire.PrefixEnd(rows.AppendStored(nil, rows.Data, partitions[len(partitions)-1], nil))
		}
	}
	return partitions
}

// PartitionsIn returns the partition of each transaction in an entry's payload, into which they point.
func PartitionsIn(payload []byte) (partitions [][]byte) {
	entry, _ := Describe(payload) // a malformed one has none
	for _, record := range entry.Records {
		if record.Partition != nil {
			partitions = append(partitions, record.Partition)
		}
	}
	return partitions
}
