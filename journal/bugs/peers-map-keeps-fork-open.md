# A map from a peer keeps a resumed chain open after the halt

Area: recovery. State: fixed.

**Found by** a model tester.

**How it showed.** A move's source and all members went back to older folders while the target's nodes hung. Two rolling restarts took the old service's map past the version that the target had. The target woke and the service halted, but closed nothing. Ten seconds later both shards took writes for one key. The rebuild dropped the source's, with a warning.

**Cause,** from reading the code. A node that no leader feeds takes any map of a higher version from a peer (`agent/peers.go`). Its registration then recalls the old service's own map. `recalledBy` in `plan/forks.go` takes that for proof that the resumed chain is part of the node's history too.

**Fix.** A node keeps the last map that a leader gave it, and registers with that map's version and epochs (`Firsthand`). Only those can clear a shard. The same mistake was in two more places. A peer's map could replace the memos by which a node would have halted the service. And a node of the resumed chain that had taken the better map passed for one of the better history under a new leader, and was not closed. Both now go by `Firsthand`.

The list of closed shards was in the leader's memory. It is now in the replicated state, and the status no longer counts those shards as taking writes.

**Cost.** New fields in the registration, the service's state and the status, all at level 2.

**Tests.** `TestAHaltClosesAResumedChainWhoseMapTheWitnessHasFromAPeer`, `TestAPeersMapDoesNotChangeWhichHistoryANodeCountsFor`, `TestANodeWithAPeersMapRegistersWithWhatALeaderGaveIt` and `TestAChainThatAHaltHasClosedIsNotCountedAsTakingWrites`.
