# The status hid a range that had no shard

Area: commands and monitoring. State: fixed.

**Found by** a model tester of resharding.

**How it showed.** After `accept-loss` of an added shard, 16 of 60 partitions served no call. The status had no warning, and `catena wait` exited with 0.

**Cause.** Every chain was whole, and nothing added up the shards' ranges.

**Fix.** The leader does. The status names the lost hashes and `open-lost-ranges`, and is not whole, so the wait fails. Nothing counts as lost while a move is under way or a shard's table is uncertain. `verify` and `/readyz` speak of replicas and processes, and stay as they are. It costs nothing.

**Test.** `TestARangeIsLostOnlyIfNoShardHasItOrMayBeTakingIt`.
