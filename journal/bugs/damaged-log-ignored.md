# A recovery ignored a damaged replica's log

Area: recovery. State: fixed.

**Found by** the model tester of disks.

**How it showed.** A replica had lost one table, and its log had 50 later writes. The shard was served from an older copy, and the log was dropped.

**Cause.** The tally left out every damaged replica, as evidence and as a source.

**Fix.** Such a replica vouches for nothing and cannot assemble, but it is waited for and its log is used. It also reports its commit point, and how far it had come before the damage.

**Test.** `TestTheIntactEntriesOfAHarmedCopyAreUsed` and `TestADamagedCopyReportsHowFarItHadCome`.
