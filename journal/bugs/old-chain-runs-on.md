# An old chain ran on beside nodes that knew better

Area: recovery. State: fixed.

**Found by** the model tester of forced recoveries.

**How it showed.** After a forced recovery a hung chain woke while the service had no quorum. It read stale data and answered applied, although it reached nodes with the newer map.

**Cause.** A node took configurations only from the leader.

**Fix.** A node that no leader feeds asks the other nodes and the members in turn, and takes any newer map of its cluster. The others offer theirs to the nodes that show as down, since an old map does not name new nodes. Without a leader that costs each node ten small calls a second, and a cluster at most 500.

**Test.** `TestANodeWithoutALeaderTakesANewerEpochFromAPeer` and `TestAPeersMapOfAnotherClusterOrRebuildIsRefused`.
