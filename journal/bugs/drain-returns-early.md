# `drain` succeeded for the node with the only copy

Area: commands and monitoring. State: fixed.

**Found by** the model tester of the operator's tools.

**How it showed.** The shards were sealed. `drain` exited with 0 at once, and status said that the node could be removed.

**Cause.** Both counted places in chains. A sealed shard has no chain, and a stand-in may have the node's place.

**Fix.** Status counts the shards that need a node by the test of `remove`, and `drain` waits for that count. It also waits while the status lists no nodes, or the service needs a rebuild.

**Test.** `TestANodeIsDrainedOnlyOnceItCanBeRemoved` and `TestADrainSucceedsOnlyOnceNoShardNeedsTheNode`.
