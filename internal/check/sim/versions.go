package sim

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// versions is the truth about those of one shard, in all its histories.
type versions struct {
	// issued has the write of each version that has committed, and highest the last of those versions.
	issued  map[wire.Version]*write
	highest wire.Version
}

// highestBefore returns the last version that has committed in an earlier era.
func (v *versions) highestBefore(era cluster.Era) (highest wire.Version) {
	for version, w := range v.issued {
		if w.issuer.Era < era {
			highest = max(highest, version)
		}
	}
	return highest
}

// checkVersion sees that a write which commits has a new version. It must also be the highest,
// unless the write was inherited, or two rebuilds of the service have taken one generation.
func (r *replica) checkVersion(at cluster.Position, w *write) {
	highest := r.shard.highest
	r.checkNewVersion(at, w)
	if w.version != 0 && !w.ofMove && w.version <= highest && at.Epoch == r.config.Epoch && r.counts[Rebuilds] == uint64(at.Epoch.Generation()) {
		r.failf("%v of shard %d gets the version %d, after %d was issued", at, r.shard.id, w.version, highest)
	}
}

func (r *replica) checkNewVersion(at cluster.Position, w *write) {
	s := r.shard
	if w.version == 0 {
		return
	}
	if other, repeats := s.issued[w.version]; repeats && other != w {
		r.failf("%v of shard %d gets the version %d, which another write had", at, s.id, w.version)
	}
	s.issued[w.version], s.highest = w, max(s.highest, w.version)
}
