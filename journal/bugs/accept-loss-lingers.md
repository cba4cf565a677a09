# `accept-loss` was taken with nothing lost, and stayed armed

Area: recovery. State: fixed.

**Found by** the model tester of the operator's tools.

**How it showed.** It exited with 0 for a shard that only waited for a second node. At a later plain restart it opened the shard empty.

**Cause.** The guard looked only at a chain's full members, and a sealed shard has none. The word stood until an epoch opened.

**Fix.** It is refused while the shard is being recovered without it, and is bound like [`recover --without`](recover-without-lingers.md). To give a node's history up, the operator must now wait until that node shows as down.

**Test.** `TestALossIsNotAcceptedForAShardThatHasAllItsWrites` and `TestAWordLapsesWhenARecoveryReachesLess`.
