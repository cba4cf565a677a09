# A feed from a time began with an earlier transaction

Area: the change feed. State: fixed.

**Found by** a model tester's record. With disks that stalled, a feed from the present gave a transaction of 2 s before.

**Cause.** A start is a version, since a cursor holds no time. The shard took its last committed version, although entries with earlier times were on their way down the chain.

**Fix.** The head gives a start only once its clock has reached the time, and it has applied all that it had logged by then.

**Test.** `TestAFeedFromATimeHasNothingEarlier`, which fails without the fix. Its first form passed without it, because it never told the nodes to read their switches.

**Cost.** Opening a feed at a time waits for one commit, and for as long as the consumer's clock is ahead.
