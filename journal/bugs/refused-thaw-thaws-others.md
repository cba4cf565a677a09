# A thaw that was refused had thawed other shards

Area: commands and monitoring. State: fixed.

**Found by** a model tester, in release 0.6.0.

**How it showed.** One shard of a frozen cluster awaited its restore. `thaw` said that the cluster is closed, and 27 of 40 writes then applied.

**Cause.** It refused only after it had switched the others.

**Fix.** It first asks the shards that the status calls closed. If it meets one only later, it says that the others were thawed.

**Cost.** The open shards of such a cluster stay frozen until the closed one is restored, or opened empty.

**Test.** `TestARestoreIntoAFrozenClusterFreezesAShardThatWasLost`.
