# A copy began at zero after each short stall

Area: failover and repair. State: fixed.

**Found by** the model tester of the system at scale.

**How it showed.** With a 2 s stall every 35 s, a copy of 5 GB was begun five times in 150 s, and never ended.

**Cause.** A stalled joiner is taken out of its chain, and a replica outside its chain discarded its snapshot. After the grace period the stall also gave its place to the next stand-in. And a stream could not be resumed.

**Fix.** The snapshot goes on outside the chain, until the copy is erased, and [the joiner keeps its place](stalls-melt-cluster.md). On its return it fetches the entries that it missed while the snapshot still arrives, since the logs may forget them before that ends. The source keeps a checkpoint for 20 s after its connection has ended, and the receiver asks again from the byte that it has. The stream's format is unchanged: the sender keeps its hash between connections. A source that is still flushing sends a byte each second, so a slow flush no longer starts the copy over.

**Test.** `TestACopyOutlastsTheStallsOfItsNode`, `TestAJoinerFetchesWhatItMissedBeforeTheLogsForgetIt`, `TestASnapshotOutlastsItsConnections`, `TestAStreamGoesOnFromAnyByteThatWasSent`, and the scenario `stalled-copy`.
