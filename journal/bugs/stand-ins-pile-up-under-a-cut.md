# Stand-ins pile up on few nodes under a cut between racks

Area: failover and repair. State: fixed.

**Found by** `lasting-cuts`, trial `racks`, on 8 cores at 258,000 trades/s. An earlier build had passed at 145,000.

**How it showed.** Three minutes after the grace period the chains were not whole, nor three minutes later. Joiners needed one to over four minutes each, and 20 million of 110 million trades failed. The run ended before its history and audit were checked.

**Cause,** from the logs and by reading. All eight stand-ins came from the third rack, whose four nodes got 4, 3, 1 and 0. One node so had three times its replicas, at half of the cluster's peak. `spare` takes the best of the scouts whose checks have ended, so a node whose links are known already wins over an idle one. An even share would still have doubled each node's load.

There were two more causes. A link counted as two replicas of load, also on a node that had only two. And a node that the cut had taken out of one chain was distrusted in all others, which left little but the third rack.

**Fix.** A chain whose spare has a third more than its usual places waits up to 333 ms for a lighter one. Links are worth at most a third of a node's load. A node is not blamed for a cut that a member in its own rack has too.
With 48 shards on 12 nodes, the busiest in the third rack is in 18 chains, and was in 22. The first change alone made that rack even, but at 21.

**Test.** `TestACutBetweenRacksSpreadsItsStandIns`. In one run of the trial, on three cores at 31,000 trades/s, the eight stand-ins were on eight nodes. At 258,000 with TLS, on eight cores, one later run passed every check. That rate overloaded them even before the cut, and 11 million trades failed in all. The build also had [two changes that were then removed](../weak-machines.md#two-that-lost).

The joiners were also slow because they [replayed whole logs](stand-in-replays-the-whole-log.md). That is fixed, and the trial has passed since.
