package cluster

// Ceiling bounds the versions of a cluster whose ranges move. A move raises one shard's versions to another's, so a
// lost history may have had the jumps of every shard, and no copy may be left that shows it. The service has counted
// those jumps, in eras and epochs. So no history has come further than their sum above the highest base.
type Ceiling struct {
	generation, steps uint64
}

// Base returns what is left of a version without the jumps that have led to its issuer: where a restore began, and the writes since.
func (i Issuer) Base(version uint64) uint64 {
	return version - min(version/epochGap, i.place())*epochGap
}

// Count adds the jumps of one shard. An era counts twice, which leaves room for all writes and random parts.
// The first era after a rebuild is the rebuild's own, and counts once for all shards.
func (c *Ceiling) Count(head Issuer) {
	generation, eras := uint64(head.Era/generationSpan), uint64(head.Era%generationSpan)
	if generation > 0 {
		eras = max(eras, 1) - 1
	}
	c.generation = max(c.generation, generation)
	c.steps += 2*eras*epochsInGap + uint64(head.Epoch%generationSpan)
}

// Raise returns a version above those of all histories, and the base for later calls. That rises only if the jumps do not explain
// a version which was seen before they were counted, as when a rebuild has forgotten more of them than it leaves room for.
func (c Ceiling) Raise(base, seen, random uint64) (version, newBase uint64) {
	steps := 2*c.generation*erasInGeneration*epochsInGap + c.steps
	if steps > versionsLeft(max(base, seen))/2/epochGap {
		return Leap(seen, random), base
	}
	jumps := steps * epochGap
	if seen > base+jumps+VersionGap/2 {
		base = seen + VersionGap - jumps
	}
	return max(base+jumps, seen) + random%versionScatter, base
}
