# Disks that stalled for 2 s in turn brought most shards down to one full copy

Area: failover and repair. State: fixed.

**Found by** the model tester of the system at scale.

**How it showed.** With each of nine disks stalling once a minute, 8 to 14 of 24 shards had one full copy after twelve minutes.

**Cause.** The returns of a node that keeps failing do not restart the grace period. Once that had run out, its next stall gave all its shards to stand-ins that were as unsteady and had no data, and whose copies [started over](copy-starts-over.md) at their own stalls.

**Fix.** The end of the grace period alone no longer costs a node its place. It must have been away for long, or the heir must have had no failure lately and be able to copy at once.

**Cost.** A node that flaps and then dies is replaced up to a grace period later, if every heir has failed in the last two minutes.

**Test.** `TestDisksThatAllStallInTurnKeepTheirShards`. `TestADiskThatAloneKeepsStallingGivesWayToSteadyOnes` guards the other side.
