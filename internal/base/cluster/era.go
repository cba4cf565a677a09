package cluster

import "math"

// Era counts the recoveries of a shard that may have lost writes. Each era has its own
// range of versions, so a guard from a lost history never holds in the one that replaced it.
// A rebuilt service has forgotten the count, so eras are numbered by generation, as epochs are.
type Era uint64

const (
	// VersionGap lies between two histories' versions. At a million commits a second, a shard crosses it in eight years.
	VersionGap = 1 << 48
	// VersionShare keeps a jump to that part of the numbers that are left, so that they do not run out.
	VersionShare = 32
	// erasInGeneration is how many eras a rebuild leaves room for below its own.
	erasInGeneration = 64
	// versionScatter bounds the random part of a jump.
	versionScatter = VersionGap / (4 * erasInGeneration)
)

// Next returns the era that a recovery under this seal begins.
func (e Era) Next(seal Epoch) Era { return max(e, Era(seal.Generation())*generationSpan) + 1 }

// rank is the number of gaps between the era's versions and those of era zero.
func (e Era) rank() uint64 {
	return uint64(e/generationSpan)*erasInGeneration + uint64(e%generationSpan)
}

// Resume returns the version after which e goes on, in a history whose last version was issued in an earlier era.
// It leaves a gap for each era in between, since the lost histories may have been through all of them.
//
// The random number keeps apart the histories that eras cannot order: those of two rebuilds that
// did not hear of each other, of a generation with too many eras, and of a restore that was itself lost.
func (e Era) Resume(earlier Era, last, random uint64) uint64 {
	gaps := max(e.rank(), earlier.rank()+1) - earlier.rank()
	room := (math.MaxInt64 - min(last, math.MaxInt64)) / VersionShare
	if gaps > room/VersionGap {
		return last + room - random%(room/2+1)
	}
	return last + gaps*VersionGap + random%versionScatter
}
