# An overtaken restore of a partition reported success

Area: backups and archives. State: fixed.

**Found by** a model tester, from a model's review of the code.

**How it showed.** A restore's last step was delayed while another, to a different time, ran to its end. The first exited with 0, and listed a payment as undone that was in force.

**Cause.** With no lock in place, the shard took any last step for a repeat.

**Fix.** The shard remembers the owners of the last 32 [locks](../partition-lock.md) that ended with their restores done. Any other last step fails.

**Cost.** A field of the shard's state, at level 2. If the answer to the last step is lost and the partition then moves, the command says that it cannot tell.

**Test.** `TestALockTakesEachStepOnceAndOnlyFromItsOwner` and `TestRivalRestoresOpenNoPartOfAPartitionAndClaimNoSuccess`.
