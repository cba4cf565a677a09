# Versions can go back in a cluster that release 0.4.0 had rebuilt

**Found by** the model tester of the rebuild's fixes. [Counting versions by one place](bug-restarts-disorder-versions.md) caused it.

**How it showed.** Release 0.4.0 rebuilt the service. After the upgrade a shard took a write, lost all its disks and accepted the loss. Its versions rose by at most a twentieth of 2^48, and fell in one of four clusters with four old rebuilds. None repeated.

**Cause.** `Issuer.place` puts an issuer of 0.4.0 one gap below all others, so the upgrade skips 2^48 more than any place accounts for. A recovery from an empty or older copy then has no gap left.

**Fix.** None yet: it was found after the last change to the product. Ideas are to add that gap only for eras after a rebuild, or to begin an era at the upgrade. The same tester saw that a drained node which was off at a rebuild, and then removed, counts in the next rebuild, since no record has its run. That has no test yet.

**Test.** `TestALossAfterTheUpgradeOfARebuiltClusterLeavesAGap` is marked as a known bug.
