# Folders of release 0.2.0 cannot rebuild the service without the last shard

**Open.**

**Found by** the simulator, which exempts the case as `beyondRebuild`.

**How it showed.** The service's folders are lost, and so is every copy of the last shard, before any node has had a map from a later release. The rebuild is refused, so the other shards stay down although their copies are sound. That takes more than f failures.

**Cause.** Those folders do not store the number of shards, and it is checked against the highest shard of which a copy is left.

**Why there is no fix.** The service alone cannot have a safe one. Three shards of four register exactly as a whole cluster of three does, whose members were started with `--shards 4` by mistake. Going on is right for the first. For the second, half of all keys would be reported missing, and written again in another shard. The opposite mistake already passes: with `--shards 3`, the three shards of four are taken for all.

| Option | Why not |
|---|---|
| Trust the members' flag, or a second flag that repeats it | A wrong number then gives wrong answers, where it now gives a refusal |
| Ask the absent nodes, or the memos | Release 0.2.0 stored neither settings nor memos |
| Nodes report the hashes of some stored partitions | Safe, and not built. A partition in shard i with hash x, as a fraction, puts the number from i/x to below (i+1)/x, so a few nearly always leave one. It proves nothing if the copies are empty, or if only shard 0 is left. Nodes would have to read their databases and logs before they register, at the first start of every upgrade from 0.2.0. That seemed a larger risk than this case |

**Test.** `TestFoldersWithoutSettingsOrTheLastShardCanRebuild`, marked as a known bug.
