# Folders of release 0.2.0 could not rebuild the service without the last shard

Area: upgrades. State: fixed with a limit.

**Found by** the simulator, which exempts the case as `beyondRebuild`, since its shards have no partitions.

**How it showed.** The service's folders are lost, and so is every copy of the last shard, before any node has had a map from a later release. The rebuild was refused, so the other shards stayed down although their copies were sound. That takes more than f failures. The opposite mistake passed: with `--shards 3`, three shards of four were taken for all.

**Cause.** Those folders do not store the number of shards, and it was checked only against the highest shard of which a copy is left. Three shards of four registered exactly as a whole cluster of three does.

**Fix.** A partition in shard i with the hash x, as a fraction, puts the number from i/x to below (i+1)/x, so a few nearly always leave one. A node whose folder has no settings reads up to 256 partitions from each database and one batch from each shard's log, until one number is left, and registers with what they allow. The rebuild takes a number that the keys prove, and refuses one that they rule out.

| Option | Why not |
|---|---|
| Trust the members' flag, or a second flag that repeats it | A wrong number then gives wrong answers |
| Ask the absent nodes, or the memos | Release 0.2.0 stored neither settings nor memos |

**What is left.** The keys may allow several numbers: if there are very few partitions, or if only shard 0 is left, which sets no lower bound. The same folders could then come from a cluster of either size, and the highest shard decides as before.

**Cost.** Those reads at the first start after 0.2.0, and an optional field in the registration.

**Test.** `TestFoldersWithoutSettingsOrTheLastShardCanRebuild` failed before. Also `TestShardCountsAreThoseThatPlaceAPartitionThere` and `TestPartitionsAreFoundInEntriesAndOnDisk`. On real processes, folders of 0.2.0 with 40 partitions were refused before, now rebuild with three shards of four, and refuse `--shards 3`.
