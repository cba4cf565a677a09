# After a forced recovery, a partition's restore kept an undone ID

Area: request IDs. State: fixed.

**Found by** a model tester. The command was killed, and `accept-loss` took its shard back to just after the lock. The rerun listed a payment as undone, but its redelivery replayed as applied.

**Cause.** The archive had the first attempt's removal of the ID, and the shard had lost it.

**Fix.** After a gap, the command writes again every ID whose last change was a restore's.

**Test.** `TestAfterAGapARestoreRemovesAnUndoneIDOnceMore`. It costs those writes.
