# Four choices each judged weak nodes in their own way

Area: failover and repair. State: open.

**Found by** the [runs on many machines](../weak-machines.md). A model reviewer proposed one ranking for all of them, which is `plan/standing.go`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A chain with one full copy took back all its slow nodes, and let sound stand-ins go before they had a copy | Any home node made a stand-in surplus | One slow node returns at a time, and makes no better member surplus. A copy goes on until two better members are full | `TestAChainWithOneFullCopyKeepsASoundStandIn`, `TestASoundStandInEndsItsCopyAndTheSlowNodeThenLeaves` |
| The last nodes of a stopping rack got many of its stand-ins | They alone gave a chain its third rack | A node ranks lower while most of its rack is away, and rank counts before a third rack. That replaces the doubled load of a node that lags | `TestTheLastNodeOfAStoppingRackGetsOnlyItsShareOfStandIns` |
| A node that lagged was a head or a tail while a rack was away | Two full members leave no middle | The stand-in gets a full copy | `TestANodeThatLagsTakesNoCallsWhileARackIsAway` |
| A strained cluster kept a node that was ten times slower than its peers | The strain excused it without end | The excuse ends once the node has lagged for 20 s although it was moved to the middle | `TestAStrainedClusterReplacesANodeThatStaysFarSlower` |

**Wrong at first.** I let a stand-in copy at once for any slow or lagging member. That brought back the snapshots that had shed calls during a rack's restart, and `TestALastCopySendsNoSnapshotWhileANodeLacksOnlySomeLog` failed. A copy now begins only for standing queues or lost packets, and only once the chain has waited for as long as the copy will take.

**Cost.** So with shards of 5 GB, a node that lags is still a head or a tail through a restart of under 75 s, and until the copy ends. Nothing shorter exists that keeps two full copies. Some chains have a fourth member for a while, and some copies are thrown away when the home node returns.

All four were shown and mended in the planner's model, and not on real machines. `TestChainsComeToRestAmongNodesOfAnyStanding` checks there that the rules do not undo each other.
