# A batch of reads kept the overdraft while one of its shards stalled

Area: the gateway. State: fixed.

**Found by** the model tester of the gateway's fixes.

**How it showed.** On a node of 256 MiB, one small batch read two values of 4 MB from a sound shard and one from a stalled shard. Another caller's read of 8 MB from the sound shard was refused after 10 s. The last release does the same.

**Cause.** `lines.join` fixes a place's account and bytes when its call starts. The batch is small then, and moves to `gateway_large` with its answers. `isInTheWay` still asks whether the small account has run out, so the batch never [gives way](stalled-saves-keep-the-overdraft.md). The answers' bytes are in no line's tally either.

**Fix.** An overdraft is judged against `gateway_large`. That left batches which fit without an overdraft. A request that stands still now counts with what it holds at the time, and not with what it held when its call began.

**Test.** `TestABatchThatGrewWithItsAnswersLeavesTheOverdraftToOthers` failed before the first part, and `TestStalledBatchesGiveWayForTheAnswersThatTheyHold` before the second.
