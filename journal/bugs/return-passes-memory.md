# A node that returned under load passed its memory

Area: memory and overload. State: fixed.

**Found by** the model tester of the promises, in the last check.

**How it showed.** Three nodes of 128 MiB had 96 shards, and 200 to 400 callers wrote values of 399 kB. One that was killed and started again reached 133 to 154 MiB, against 121 and 123 with no kill. The machine was very crowded.

**Cause.** Heap profiles showed three.

1. Up to 30 MB were entries that replicas had read from their own logs. Such a read waited for no room, and returns at least one whole entry. All 96 replicas read at once, and joiners kept the entries while they waited for a permit to apply them. A node that was paused does the same.
2. A joiner's entries stay unabsorbed for long, so the log spilled them. For that it kept a whole segment on the heap, 8 MiB that no budget had.
3. The tables pay for open databases only up to a third of their size, which is 44 of the 96. The other 13 MB were in no budget either.

**Fix.**

1. A read of the node's log waits for a place on a *shelf* of about one floor, where its entries stay until they are applied. Resends, full members and joiners each have one, so a failover waits for no database and a member for no joiner. A replica that has applied nothing for half a second gives its entries up if others wait. One that waits for its turn has the same patience as one that waits for the tables, before it counts as stuck.
2. The spiller reads the segment into the page cache instead.
3. Those databases take up to half of the ledger's common part.

With the first alone the test's node had 125 to 131 MiB, with two 120 to 123, and with all 118 to 122. Unchanged it had 144.

**Not chosen.** Taking the permit to apply before reading: full members have none, and a replica with a permit still keeps its entries while the tables are full. Waiting in the ledger: a read's size is not known beforehand, and one stuck holder of the overdraft would stop all replays.

**Cost.** At most four reads of each kind run at once. The test's load took 23 to 41 s, against 24 s in one run before, on a crowded machine. `BenchmarkAppend` with spills gave a p99 of 4 and 631 ms, against 12 and 1,807 before, which shows only the noise.

**Tests.** `TestReplicasReadBackNoMoreThanTheNodeHasRoomFor`, `TestReplaysThatCannotGoOnHoldUpNoOther`, `TestAReplicaThatWaitsForItsTurnToReadIsNotStuck`, `TestASpillKeepsNoSegmentOnTheHeap`, `TestOpenDatabasesThatTheTablesCannotPayForTakeRoomFromTheLedger`, and on real processes `TestANodeOfManyShardsThatReturnsUnderLoadFitsTheLeastBudget`.
