# An undone payment still answered that it was applied

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** After a partition's restore, a retry and a resolve of an expiring ID gave `APPLIED` with a balance of 100. The balance was 0.

**Cause.** Expiring IDs are stored by their time, in blocks that cannot be changed, so the restore left them alone.

**Fix.** It leaves a tombstone for each among the named IDs, which moves and backups carry. The ID is then too old to tell. A restore that brings the commit back removes the tombstone. Raising the window's edge was rejected, since that would fail the calls of every other partition of the shard.

**Cost.** A row for each undone ID, until an hour after its window. After a restore or `forget-ids`, the replay of an older expiring ID on that shard may read the disk once more.

**Test.** `TestAnUndoneExpiringIDNeverAnswersThatItIsApplied` and `TestAPartitionGoesBackWholeWhileOthersServe`.
