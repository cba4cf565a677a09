# Saves on a slow link gave way

Area: the gateway. State: open.

**Found by** the model tester of the gateway's fixes. [Giving way](stalled-saves-keep-the-overdraft.md) had caused it.

**How it showed.** With 1.5 MB/s between a gateway of 256 MiB and a head, 4 of 103 attempts at saves of 4 MiB were applied, and 4 ended as unknown. Release 0.4.0 applied 11 of 11.

**Cause.** A line moved only with an answer, so a call that was still being sent counted as unanswered.

**Fix.** A line also moves while the oldest call of a lane travels. The sender cannot see that, since buffers on the way can take a whole call. So a node's sign of life now says how many frames it has whole, if it has taken more in or waits for memory to. That number stands in the place of the empty frame's shard, which released clients ignore. The client itself sees a large answer that is slow to come.

Three things are no progress, or they would hide a stall: the travels of newer calls, other shards' bytes once the call has arrived, and attempts after two refusals. A stuck head refuses large writes, and the client sends them again for ever.

The script now gives 12 of 12, as release 0.4.0 did in the same hour. Eight savers on two gateways got 24 of 24.

**Cost.** A stalled shard behind a slow link keeps the overdraft for up to two transfers more.

**Left.** With 1.5 MB/s between the members too, the shard has a save for over 2 s, and looks stalled. As many saves were applied as with release 0.4.0, four, but 33 attempts were turned away early and one ended as unknown, against three that were refused. The head does not know how far an entry has come beyond its successor, and takes such a chain for stuck itself. Dropping a sent call's bytes and waiting on for its answer would mend it. That was not built: a batch's calls share one buffer, and a call without its bytes cannot be sent again after a failover. `TestASaveToAShardThatIsSlowToCommitDoesNotGiveWay` is marked as a known bug.

**Test.** The first three in `gateway/slowlink_test.go` failed before the fix. The next two failed with their rule taken out. `TestSignsOfLifeSayHowFarFramesHaveCome` has the node's side.
