# The status of a large cluster hides a closed partition

Area: commands and monitoring. State: fixed.

**Found by** a model that listed [every lock and its owner](../owners.md).

**How it showed.** On 25 nodes, `restore --partition` was killed while its partition was closed. The partition refused all calls, and `catena status` had no finding.

**Cause.** Only a shard's head knows of its locks and holds. Above 24 nodes the command asked the nodes only if something else was wrong.

**Fix.** It always asks, as the status page does.

**Cost.** One request to each node for each `catena status`, and up to 0.7 s if one is silent. `--json` is as before.

**Test.** `TestTheStatusOfALargeSoundClusterNamesClosedPartitionsAndOldHolds`.
