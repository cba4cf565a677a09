# Chains that had stopped together each kept a large write

**Found by** the model tester of the core, and by the model fixer of the calls while measuring small nodes under faults.

**How it showed.** Three nodes of 256 MiB had 96 shards and 100 callers with values of 4 MB. One node and the membership service were paused for 30 s, so every chain stopped. The other two nodes reached 278 and 270 MiB, and 398 with a save for each shard. Nodes of 128 MiB with values of 399 kB reached 125.

**Cause.** A head that has applied nothing for half a second passes the overdraft on, and refuses further large writes. But a head with nothing under way cannot tell that its chain has stopped. So each took one large write to find out, and kept it, as did its followers. The ledger counted all of them, but an overdraft is given whatever the count.

**Fix.** Whenever a stuck head passes the overdraft on, the node's idle heads propose an empty entry. Those whose chains have stopped are stuck half a second later, and refuse large writes. The same run gave 242 MiB at most, with five or six saves held instead of twenty.

**The same with moves.** A small commit that moves a value of 4 MB overdraws `reads`, and a stuck head passed that on too. 150 of them in such a stall took a node to 377 MiB. That overdraft now starts the empty entries as well. A head cannot refuse a move by its size, so a stuck one runs no calls while `reads` has nothing free. That run then gave 230 MiB. The calls wait, and are turned away as retryable after a second, as behind a full window.

**Not chosen.** Keeping the overdraft once stuck chains fill the account. Sound chains' large writes would then wait for as long as the others are down.

**Cost.** One empty entry for each shard that the node leads, each time that the overdraft is passed on. Large writes to the stopped chains end as retryable, where one for each ended as unknown or was applied late.

**Test.** `TestChainsThatHaveStoppedTogetherDoNotEachKeepALargeWrite`, `TestChainsThatHaveStoppedTogetherDoNotEachKeepAMovedValue` and `TestSavesToManyChainsThatHaveStoppedFitTheBudget` failed before.
