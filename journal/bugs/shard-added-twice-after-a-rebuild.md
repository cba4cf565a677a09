# A rebuilt service added a shard that already existed

Area: recovery. State: fixed.

**What was wrong.** Only a stopped node had heard of the added shards, so the rebuild left them out. That node would have halted the service on its return. But shards were added again first, and began empty under the same numbers, in epochs above all of that node's.

**How it showed.** Seed 2019546.

**The fix.** No shard is added until each node that the rebuild was told is stopped has registered, or has been declared destroyed. `TestNoShardIsAddedWhileAStoppedNodeMayHaveOneOfItsNumber` fails without it.

**A false word.** If such a node was wrongly called destroyed and shards were added since, its return did not halt the service, and the new chains overwrote its copies. That was found by reading. A shard that is added after a rebuild now begins with a rift over all earlier generations, so such a copy makes its node late, and is kept under an alarm. A halt would have stopped all repairs for a history that was given up. `TestANodeThatWasCalledDestroyedKeepsItsCopyOfAShardThatIsAddedAgain` fails without the rift.
