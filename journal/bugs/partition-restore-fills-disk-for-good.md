# A partition's restore that filled the disk could not be given up

Area: backups and archives. State: fixed.

**Found by** a model tester, from a model's review of the code.

**How it showed.** A copy stopped at 54% on a full disk. `clear` was refused since the partition was closed, another restore since the disk was full, and all writes of the shard failed.

**Cause.** Every step counted as growth, also clearing and unlocking. Nothing but a finished restore ended a lock.

**Fix.** No disk stops a [lock](../partition-lock.md) from being given up. A copy that fails deletes itself. `catena reopen` does the same for a command that was killed, and the status shows a closed partition.

**Cost.** Level 2.

**Test.** `TestALockEndsOnAFullDisk`, `TestACopyThatFailsLeavesItsPartitionEmptyAndOpen` and `TestAClosedPartitionShowsAndCanBeReopened`.
