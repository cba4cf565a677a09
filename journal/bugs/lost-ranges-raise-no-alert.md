# A range without a shard raised no alert, and passed `verify`

Area: commands and monitoring. State: fixed.

**Found by** a model that read the code. After a forced recovery only the status and `wait` knew that some partitions serve no call.

**Cause.** The metrics and `verify` go shard by shard, and every shard was whole.

**Fix.** `catena_cluster_lost_ranges` pages through `CatenaRangesLost`. `verify` of the whole cluster names the ranges, and exits with 1.

**Tests.** `TestVerifyFailsWhileARangeHasNoShard` and `TestAlertRules`. It costs nothing.
