# Calls to stalled shards filled the port's memory

Area: the gateway. State: fixed.

**Found by** the model tester who reviewed [the count of connections' memory](connections-outside-the-ledger.md), which caused it.

**How it showed.** On a node of 256 MiB, 250 JSON calls a second to one stalled partition had a third of the calls to a sound shard refused. gRPC calls to twelve stalled shards also kept new Go clients out.

**Cause.** The gateway measured a stalled shard's calls only against the ledger. A waiting call also keeps its connection or its request, and the port's memory now ran out first.

**Fix.** A shard's line also counts that memory, and a stalled one takes no more calls once it holds more than it leaves free for new clients.

That left calls which came within the first half second. So a shard that answers may now have half of the clients' memory, and on a port that is full all the same, a stalled shard's calls [give way](stalled-saves-keep-the-overdraft.md). The bound for a shard that answers cannot be what is free, since idle connections may have all of that. After 2,200 calls at once to a stalled shard, a real node of 256 MiB served none of 40 calls to a sound one before, and all now.

**Cost.** In a cluster of several shards, a node of 256 MiB has at most about 860 calls in HTTP/1.1 under way for one shard, and refuses more as retryable.

**Test.** `TestAStalledShardLeavesThePortsMemoryForOtherCallers`, whose three cases fail without the first part. `TestABurstAtTheStartOfAStallLeavesThePortsMemoryForOtherCallers` and `TestStalledCallsGiveWayOnAFullPort` fail without the second.
