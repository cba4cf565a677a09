package sim

import (
	"slices"

	"example.com/catena/internal/base/cluster"
)

// stamp is a write's version, with the head that issued it.
type stamp struct {
	issuer  cluster.Issuer
	version uint64
}

// versions is the truth about those of one shard, in all its histories.
type versions struct {
	// stamps has one for each write that a head has proposed.
	stamps map[cluster.Position]stamp
	// issued has the write of each version that has committed, and highest the last of those versions.
	issued  map[uint64]cluster.Position
	highest uint64
}

// stampAt returns the stamp of the last write up to a committed entry.
func (s *shard) stampAt(seq cluster.Seq) stamp {
	for _, c := range slices.Backward(s.history[:seq]) {
		if len(c.Payload) > 0 {
			return s.stamps[c.Position]
		}
	}
	return stamp{}
}

// nextStamp does what the real head's store does.
func (r *replica) nextStamp() stamp {
	last := r.shard.stampAt(r.applied.Seq)
	if len(r.writes) > 0 {
		last = r.shard.stamps[r.writes[len(r.writes)-1].at]
	}
	if issuer := r.chain.Issuer(); issuer.Follows(last.issuer) {
		last = stamp{issuer, issuer.Resume(last.issuer, last.version, r.random.Uint64())}
	}
	return stamp{last.issuer, last.version + 1}
}

// checkVersion sees that a write which commits has a new version. It must also be the highest,
// unless the write was inherited, or two rebuilds of the service have taken one generation.
func (r *replica) checkVersion(at cluster.Position) {
	s := r.shard
	version := s.stamps[at].version
	if other, repeats := s.issued[version]; repeats && other != at {
		r.failf("%v of shard %d gets the version %d, which %v had", at, s.id, version, other)
	}
	if version <= s.highest && at.Epoch == r.config.Epoch && r.counts[Rebuilds] == uint64(at.Epoch.Generation()) {
		r.failf("%v of shard %d gets the version %d, after %d was issued", at, s.id, version, s.highest)
	}
	s.issued[version], s.highest = at, max(s.highest, version)
}
