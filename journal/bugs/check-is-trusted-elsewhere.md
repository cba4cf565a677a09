# A check was trusted in a cluster whose guests it had not read

Area: several partitions. State: fixed.

**Found by** a model tester, with a script.

**How it showed.** A forced recovery lost an update, while its guest was only in an export. The home's check found no gap. Home and guest then met in a new cluster, where the same update paid a second guest, and a resolve said "cancelled". That happened if the guest came first, or if the home came alone by an export or a copy.

**Cause.** Only the arrival of a guest compared its traces with the time of the check, and one partition's export or copy did not have that time.

**Fix.** An import, or a copy from another cluster, [takes every check for one with a gap](../bounds-for-every-shard.md#a-wrong-guess). A move now carries the check's time, so the export of a home that has moved has it too.

**Test.** `TestAGuestThatComesAfterItsHomesCheckKeepsItsCommitFromBeingCancelled`, with five orders of arrival.
