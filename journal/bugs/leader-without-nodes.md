# A leader that no node could reach stayed the leader

Area: failover and repair. State: fixed.

**Found by** the model tester of the chains.

**How it showed.** With the leader cut off from all nodes, but not from the members, nothing was repaired.

**Cause.** Raft looks only at the members, and nodes spoke only to the leader.

**Fix.** Nodes send each other member a sign of life every second, and a member's answer says how many nodes it hears. The leader hands over once another has heard a third more in three surveys in a row. Handing over whenever most nodes are silent was rejected, since the lead would go round for ever while the nodes are off.

**Test.** `TestALeaderThatNoNodeReachesHandsOver`.
