# A rebuild from idle nodes forgot the added shards

Area: recovery. State: fixed.

**Found by** seeds 3150021 and 3172407 at 2e6ab068, as two owners of one partition.

**Cause.** The service was rebuilt only from nodes that had no copy and had restarted. The number of shards was only in the memos of copies, and in a running node's map. So the service knew of no move, and after `accept-loss` a founder opened empty, with all its first range and no survey. Its versions also went on below the lost ones, since a cluster with moves makes longer jumps.

**Fix.** Every folder stores the count, as it does the racks. That mends the first seed.

In the second, no reporting node had ever been sent a map with the added shard. That is [a stated limit](../../internal/membership/RECOVERY.md#what-cannot-be-detected), and the model was wrong to count the forgotten shard as an owner: its first node to return halts the service, and the next rebuild puts it in doubt. The model now leaves it out until then. It still demands rising versions there, which the product cannot always give.

**Test.** `TestARebuildLearnsOfAddedShardsFromANodeWithNoCopy`.
