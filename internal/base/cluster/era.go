package cluster

import "math"

// Era counts the recoveries of a shard that may have lost writes. Each era has its own
// range of versions, so a guard from a lost history never holds in the one that replaced it.
// A rebuilt service has forgotten the count, so eras are numbered by generation, as epochs are.
type Era uint64

const (
	// VersionGap lies between two histories' versions. At a million commits a second, a shard crosses it in eight years.
	VersionGap = 1 << 48
	// VersionShare is the part of the numbers that are left which a random jump may take, so that they do not run out.
	VersionShare = 32
	// erasInGeneration is how many eras a rebuild leaves room for below its own.
	erasInGeneration = 64
	// epochGap exceeds the versions that a head can have issued and not seen committed. Its uncommitted entries take less than 16 MiB, plus the last transaction.
	epochGap = 1 << 24
	// versionScatter bounds the random part of a jump.
	versionScatter = VersionGap / (4 * erasInGeneration)
)

// Next returns the era that a recovery under this seal begins.
func (e Era) Next(seal Epoch) Era { return max(e, Era(seal.Generation())*generationSpan) + 1 }

// Past returns the last era whose range of versions a history in e can have reached, after so many epochs in all its
// eras. Each epoch skips some versions, so enough jumps cross a gap. Half of one is left for the writes themselves.
func (e Era) Past(epochs Epoch) Era {
	const epochsInGap = VersionGap / epochGap
	return e + Era((epochs+epochsInGap/2)/epochsInGap)
}

// rank is the number of gaps between the era's versions and those of era zero.
func (e Era) rank() uint64 {
	return uint64(e/generationSpan)*erasInGeneration + uint64(e%generationSpan)
}

// Issuer names the head that issues versions. The zero value stands for that of the first epoch.
type Issuer struct {
	Era   Era
	Epoch Epoch
}

// Follows reports whether i is a later head than earlier, and so must Resume.
func (i Issuer) Follows(earlier Issuer) bool {
	return i.Era > earlier.Era || i.Epoch > max(earlier.Epoch, 1)
}

// Resume returns the version after which i goes on, in a history whose last version an earlier head issued.
//
// Within an era it passes all that the heads in between can have issued without a commit. Such entries
// may linger on a failed head's disk, and a forced recovery may find nothing newer.
//
// Otherwise it leaves a gap for each era in between, since the lost histories may have been through all of them.
// The random number keeps apart the histories that eras cannot order: those of two rebuilds that
// did not hear of each other, of a generation with too many eras, and of a restore that was itself lost.
func (i Issuer) Resume(earlier Issuer, last, random uint64) uint64 {
	if i.Era <= earlier.Era {
		return last + distance(uint64(earlier.Epoch%generationSpan), uint64(i.Epoch%generationSpan))*epochGap
	}
	gaps := distance(earlier.Era.rank(), i.Era.rank())
	if left := math.MaxInt64 - min(last, math.MaxInt64); gaps > left/2/VersionGap {
		share := left / VersionShare
		return last + share - random%(share/2+1)
	}
	return last + gaps*VersionGap + random%versionScatter
}

// distance is at least one.
func distance(from, to uint64) uint64 { return max(to, from+1) - from }
