# A rebuild served an old copy although a running node knew better

Area: recovery. State: fixed.

**Found by** reading the guarantees' exceptions for cases in which a live process has the evidence.

**How it showed.** On real processes, beyond f. A shard had moved, and its last chain and the service were lost. A node of the earlier chain returned with its folder, and the rebuild served that with no `accept-loss`. Another node had run all along, with the last chain in its map.

**Cause.** A rebuild went by memos alone, and a node has those only for shards that it has held.

**Fix.** A node that is turned away registers with each shard's last open epoch and last freeze, from its map. A rebuild takes them from the newest map. Memos for all shards would outlast a restart too, but every node would log every epoch of the cluster, and send 150 kB to each new leader at 600 shards.

**Test.** `TestARebuildKeepsWhatOnlyARunningNodesMapKnows` fails without the fix.
