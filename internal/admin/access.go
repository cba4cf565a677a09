package admin

import (
	"fmt"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// WithAccess counts the shards that have this access.
func (s *Status) WithAccess(access cluster.Access) (shards int) {
	for _, shard := range s.Shards {
		if shard.Access == access {
			shards++
		}
	}
	return shards
}

// Restriction names the access that says most about the cluster.
func (s *Status) Restriction() cluster.Access {
	for _, access := range []cluster.Access{cluster.Ceded, cluster.Restoring, cluster.AwaitsRestore, cluster.Frozen} {
		if s.WithAccess(access) > 0 {
			return access
		}
	}
	return cluster.Unrestricted
}

func (f *findings) access(s *Status) {
	if shards := s.WithAccess(cluster.Surveying); shards > 0 {
		f.add(fmt.Sprintf("%d of %d shards may have lost entries, and serve no call until all other shards have told them their ranges", shards, len(s.Shards)))
	}
	f.unchecked(s)
	access := s.Restriction()
	switch shards, all := s.WithAccess(access), len(s.Shards); {
	case access == cluster.Ceded:
		f.add(fmt.Sprintf("%d of %d shards serve no call, since a standby has been promoted in this cluster's place: retire this cluster, or stop the other and run `catena thaw --take-back`", shards, all))
	case access == cluster.Restoring:
		f.add(fmt.Sprintf("%d of %d shards serve no call, since a restore has not finished: if none is running, run the same `catena restore` again",
			shards+s.WithAccess(cluster.AwaitsRestore), all))
	case access == cluster.AwaitsRestore:
		f.add(fmt.Sprintf("%d of %d shards serve no call, since they await a restore: run `catena restore`, or open them empty with `catena thaw --without-restore`", shards, all))
	case access == cluster.Frozen && shards == all:
		f.add("the cluster is frozen: it serves reads, and takes no writes until `catena thaw`")
	case access == cluster.Frozen:
		f.add(fmt.Sprintf("only %d of %d shards are known to be frozen: run `catena freeze` or `catena thaw` again", shards, all))
	}
}

// unchecked names the first such shard, since all wait for the same others.
func (f *findings) unchecked(s *Status) {
	shards := slices.DeleteFunc(slices.Clone(s.Shards), func(shard Shard) bool {
		return shard.Unchecked == "" || shard.Access != cluster.Unrestricted && shard.Access != cluster.Frozen
	})
	if len(shards) > 0 {
		f.add(fmt.Sprintf("%d of %d shards have yet to learn what the others applied before a forced recovery, and hold back updates, resolves, "+
			"commits over several partitions, backups and moves; shard %d: %s", len(shards), len(s.Shards), shards[0].ID, shards[0].Unchecked))
	}
}

func (f *findings) awaitedArchives(s *Status) {
	if len(s.AwaitedArchives) > 0 {
		f.add(fmt.Sprintf("shards that have restarted stay closed, since a standby of archive %s may have been promoted meanwhile: "+
			"start its `catena backup --follow`, or if you are sure that none was, run `catena thaw --without-archiver`", Some(s.AwaitedArchives)))
	}
}
