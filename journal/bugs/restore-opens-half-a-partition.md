# An interrupted restore opened half a partition "as it was"

Area: backups and archives. State: fixed.

**Found by** a model tester, from a model's review of the code.

**How it showed.** One restore was killed while it filled. Another took the lock over, got Ctrl-C, and opened the partition with 3,556 of 20,000 keys.

**Cause.** The command judged from the archive, as it was before its lock, whether another had been at work.

**Fix.** [The lock](../partition-lock.md) records whether the partition has changed, and keeps that when it changes hands. The shard opens a changed partition only when its restore is done, or empty.

**Cost.** Level 2.

**Test.** `TestALockKnowsWhetherItsPartitionHasChanged` and `TestRivalRestoresOpenNoPartOfAPartitionAndClaimNoSuccess`.
