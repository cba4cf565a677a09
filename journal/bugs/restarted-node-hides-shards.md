# A restarted node hid the shards from commands

Area: commands and monitoring. State: fixed.

**Found by** a model tester, in release 0.6.0.

**How it showed.** With the membership service lost and such a node as the first address, every `backup`, `freeze` and `thaw` said that the cluster has no shards.

**Cause.** A command took the first current status. That node had no map to add the shards from.

**Fix.** While the service waits to be rebuilt, a command asks on until an address knows the shards.

**Cost.** More questions in that state. One of the addresses must still lead to a node that has its map.

**Test.** `TestStatusFindsANodeThatKnowsTheShardsWhileTheServiceIsLost`.
