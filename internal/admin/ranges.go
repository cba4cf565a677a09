package admin

import "example.com/catena/internal/base/protocol/cluster"

// Owners is as cluster.Map.Owners, but makes its table anew at each call.
func (s *Status) Owners() cluster.Owners {
	tables := make([]cluster.RangeTable, len(s.Shards))
	for i := range s.Shards {
		tables[i] = s.Shards[i].Ranges
	}
	return cluster.Owners{Founders: s.Settings.Shards, Moved: cluster.Latest(tables)}
}

func (f *findings) lostRanges(s *Status) {
	if len(s.LostRanges) > 0 {
		f.add("no shard owns the hashes " + Some(s.LostRanges) + ", so their partitions serve no call: " +
			"restore the cluster from a backup, or open them empty with `catena open-lost-ranges`")
	}
}
