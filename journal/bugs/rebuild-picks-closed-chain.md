# A rebuild picks the chain that the halted service has closed

Area: recovery. State: fixed.

**Found by** a model tester. Release 0.6.0 also picks the older chain.

**How it showed.** A shard was drained from three nodes to three others. The members and the first three went back to older folders while the others hung or were stopped. When those returned, the service halted and closed the old chain. `rebuild-membership`, with all six nodes present, reopened that chain. Every write since the folders were copied read as missing, and the other three nodes kept those writes under an alarm.

**Cause.** The old service resumes the shard in a higher epoch, so that chain counts as the newest. Its members have not restarted since, which `vouch` in `plan/vouch.go` takes for proof that it has the whole history. It clears `Unsure`, and only a shard that is `Unsure` is checked for rival histories.

**Fix.** A chain that has kept running is only the last of its own history. `vouch` now also waits for the report of each present node outside that chain, and gives no proof if a copy or a memo shows another history. Three more ways led to the same choice:

- The other history's nodes were named as stopped. At level 2 the rebuild now keeps the halted service's record of which nodes were away when a shard was resumed, and waits for those.
- That history's last write lay before its own epochs, and its nodes had restarted, so the write passed for one in flight. An epoch that has opened now shows that the writes before it had committed.
- `accept-loss` with both histories up took the higher epoch. It is now refused until one is stopped. The simulator's operator had relied on that, and now stops one history first, as the status says.

**What I rejected.** The rebuild could prefer the chain that was not closed. But that one may be a stray copy, and the closed one may have served for days.

**Cost.** After a rebuild, a shard waits for each present node that has a stale copy, and for an operator if a copy under an alarm has a history that was given up. After a halt it also waits for stopped nodes that missed its last recovery from folders, or that the service never knew. No format has changed.

**What remains.** If the members were emptied [before any closing](emptied-members-reopen-closed-chain.md), and every node that knows of the other history is stopped, nothing that reports differs from a sound cluster. Below level 2 a halted service has no such record either.

**Tests.** `TestARebuildDoesNotChooseTheChainThatTheHaltHasClosed`, `TestARebuildWaitsForStoppedNodesThatAResumedChainNeverHeard` and `TestWritesBeforeAnOpenedEpochThatTheNewestChainLacksAreARivalHistory`.
