# Chains that had stopped together each kept a large write

Area: memory and overload. State: fixed.

**Found by** the model tester of the core, and by the model fixer of the calls while measuring small nodes under faults.

**How it showed.** Three nodes of 256 MiB had 96 shards and 100 callers with values of 4 MB. One node and the membership service were paused for 30 s, so every chain stopped. The other two nodes reached 278 and 270 MiB, and 398 with a save for each shard. Nodes of 128 MiB with values of 399 kB reached 125.

**Cause.** A head that has applied nothing for half a second passes the overdraft on, and refuses further large writes. But a head with nothing under way cannot tell that its chain has stopped. So each took one large write to find out, and kept it, as did its followers. The ledger counted all of them, but an overdraft is given whatever the count.

**Fix.** Whenever a stuck head passes the overdraft on, the node's idle heads propose an empty entry. Those whose chains have stopped are stuck half a second later, and refuse large writes. The same run gave 242 MiB at most, with five or six saves held instead of twenty.

**The same with moves.** A small commit that moves a value of 4 MB overdraws `reads`, and a stuck head passed that on too. 150 of them in such a stall took a node to 377 MiB. That overdraft now starts the empty entries as well. A head cannot refuse a move by its size, so a stuck one runs no calls while `reads` has nothing free. That run then gave 230 MiB. The calls wait, and are turned away as retryable after a second, as behind a full window.

**Stalled databases.** The model tester of the core then stalled only one node's databases. An empty entry needs no room in the tables, so it committed, and nodes reached 266 to 294 MiB. So a stuck head now keeps the overdraft while the account's other holders have 24 floors. Two runs gave 236 and 227 MiB, with twelve saves held. That bound alone would have done for memory, but sound chains' large calls wait behind it. The empty entries keep an ordinary fault far below it.

**Cost.** One empty entry for each shard that the node leads, each time that the overdraft is passed on. Large writes to the stopped chains end as retryable, where one for each ended as unknown or was applied late. At the bound, the node takes no large write, or serves no large read if moves have filled it, until a stuck chain goes on or its head steps down.

**Test.** `TestChainsThatHaveStoppedTogetherDoNotEachKeepALargeWrite`, `TestChainsThatHaveStoppedTogetherDoNotEachKeepAMovedValue`, `TestStuckHeadsPassTheOverdraftOnOnlyWhileTheNodeCanBearIt` and `TestSavesToManyChainsThatHaveStoppedFitTheBudget` failed before.
