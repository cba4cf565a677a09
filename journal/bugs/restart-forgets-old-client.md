# After a restart, a split cut off a client of 0.5.0

Area: upgrades. State: fixed.

**Found by** a model tester of resharding.

**How it showed.** The head of shard 0 was restarted, and split a shard within a minute of that client's last call. The client then failed on 8 of 12 partitions.

**Cause.** The hour of waiting was in the memory of one node.

**Fix.** Each node looks for such clients once a second, keeps an empty file for the hour, and tells the splitter. A wait after every start would have delayed splits in clusters that never had such a client.

**Cost.** One file and one optional JSON field. A restart can lengthen the wait by an hour.

**Test.** `TestSplitsWaitForAnOldClientAcrossRestarts`.
