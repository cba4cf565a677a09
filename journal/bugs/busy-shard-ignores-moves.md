# A busy shard on slow disks ignored moves and surveys

Area: resharding. State: fixed.

**Found by** a model tester, with syncs of 300 ms and 12,000 commits a second. A partition that moved into that shard answered nothing for 35 s. After a forced recovery, other shards stayed closed for 40 s. `isolate` failed, and blamed a shard that had long had its chain.

**Cause.** Moves made no entry while 32 were in flight, so that repeated letters could not pile up on a stuck chain. Clients' entries counted too, and have no such bound. The command printed the last obstacle that it had seen as the present one.

**Fix.** Only the moves' own entries count. The command says that an obstacle was an earlier one.

**Test.** `TestOnlyItsOwnEntriesHoldUpAShardsMoves`, which fails without the fix.

**Cost.** None. The busy partition itself still cannot be isolated on such disks: a move sends one page for every two commits, falls behind, and is given up with that reason.
