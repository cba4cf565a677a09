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
	// epochsInGap is how many epochs skip as many versions as an era does.
	epochsInGap = VersionGap / epochGap
	// uncountedEpochs is the room below an origin, for the heads of release 0.4.0 since a copy's last write.
	// A history that passes it gains on those that never had such a head, so it must stay far below a gap.
	uncountedEpochs = epochsInGap / 16
	// versionScatter bounds the random part of a jump.
	versionScatter = VersionGap / (4 * erasInGeneration)
)

// Next returns the era that a recovery under this seal begins.
func (e Era) Next(seal Epoch) Era { return max(e, Era(seal.Generation())*generationSpan) + 1 }

// rank is the number of gaps between the era's versions and those of era zero.
func (e Era) rank() uint64 {
	return uint64(e/generationSpan)*erasInGeneration + uint64(e%generationSpan)
}

// After returns the generation that follows g, in which a shard has had so many epochs. Jumps of the epochs may
// take a quarter of a generation's room for versions. For any more, generations are left out.
func (g Generation) After(epochs Epoch) Generation {
	const room = erasInGeneration * epochsInGap
	return g + 1 + Generation((epochs+room*3/4)/room)
}

// Issuer names the head that issues versions. The zero value stands for that of the first epoch.
type Issuer struct {
	Era Era
	// Epoch is counted from the generation's origin.
	Epoch Epoch
}

// Issuer names the head of c.
func (c *Config) Issuer() Issuer { return Issuer{Era: c.Era, Epoch: c.Epoch - c.Origin} }

// Follows reports whether i is another head than earlier, and so must Resume.
func (i Issuer) Follows(earlier Issuer) bool {
	return i.Era != earlier.Era || max(i.Epoch, 1) != max(earlier.Epoch, 1)
}

// place orders the heads of all histories, in steps of an epochGap.
func (i Issuer) place() uint64 {
	era := i.Era.rank() * epochsInGap
	if i.Epoch.Generation() > 0 {
		// Release 0.4.0 stored the epoch itself, which lies an unknown way before the origin.
		return era
	}
	return era + uncountedEpochs + uint64(i.Epoch)
}

// Resume returns the version after which i goes on, in a history whose last version an earlier head issued.
//
// For each epoch in between it passes all that a head can have issued without a commit. Such entries
// may linger on a failed head's disk, and a forced recovery may find nothing newer.
//
// It also leaves a gap for each era in between, since the lost histories may have been through all of them.
// The random number keeps apart the histories that eras cannot order: those of two rebuilds that
// did not hear of each other, of a generation with too many eras, and of a restore that was itself lost.
func (i Issuer) Resume(earlier Issuer, last, random uint64) uint64 {
	steps := distance(earlier.place(), i.place())
	if i.Era <= earlier.Era {
		return last + steps*epochGap
	}
	if steps = max(steps, epochsInGap); steps > versionsLeft(last)/2/epochGap {
		return Leap(last, random)
	}
	return last + steps*epochGap + random%versionScatter
}

// Leap returns the version after which a history goes on from last, if nothing tells how far another has come since.
// The first leap is about 2^57 long, or up to twice that.
func Leap(last, random uint64) uint64 {
	share := versionsLeft(last) / VersionShare
	return last + share - random%(share/2+1)
}

// LeastLeap is no more than any Leap from last.
func LeastLeap(last uint64) uint64 { return last + versionsLeft(last)/VersionShare/2 }

// Hop is a Leap for one partition, of which there may be millions. It passes some 65,000 epochs of the other history.
func Hop(last, random uint64) uint64 { return LeastHop(last) + random%versionScatter }

// LeastHop is no more than any Hop from last.
func LeastHop(last uint64) uint64 { return last + versionScatter }

// LastInherited is the highest version that a history can go on from in another cluster.
const LastInherited = math.MaxInt64 - VersionGap*VersionShare

func versionsLeft(last uint64) uint64 { return math.MaxInt64 - min(last, math.MaxInt64) }

// distance is at least one.
func distance(from, to uint64) uint64 { return max(to, from+1) - from }
