# Calls to stalled shards filled the port's memory

**Found by** the model tester who reviewed [the count of connections' memory](bug-connections-outside-the-ledger.md), which caused it.

**How it showed.** On a node of 256 MiB, 250 JSON calls a second to one stalled partition had a third of the calls to a sound shard refused. gRPC calls to twelve stalled shards also kept new Go clients out.

**Cause.** The gateway measured a stalled shard's calls only against the ledger. A waiting call also keeps its connection or its request, and the port's memory now ran out first.

**Fix.** A shard's line also counts that memory, and a stalled one takes no more calls once it holds more than it leaves free for new clients.

**Left.** Calls that fill the port within the first half second of a stall keep it until their time-out. With 256 MiB that takes 1,700 connections at once.

**Test.** `TestAStalledShardLeavesThePortsMemoryForOtherCallers`, whose three cases fail without the fix.
