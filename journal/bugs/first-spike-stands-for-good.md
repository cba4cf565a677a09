# A spike in a leader's first readings kept a new node from its share

Area: failover and repair. State: fixed.

**Found by** `TestANodeGetsItsShareAndAnotherRetiresWithoutCostingACopy`, which failed twice on a crowded machine. The new node stayed at 4 or 5 of its 6 replicas for three minutes.

**Cause.** There were two.

1. Until a leader has had steady readings, it goes by the few that it has. When the load then fell under the rate at which calls count, those stood for good, by the rule that keeps a day's weights through the night.
2. The test demanded even counts under 4,000 trades a second, at which the placement rightly follows calls. It passed only if the moves ended before the nodes' first report of their rates. With a pause of 4 s before the new node, one run in four stopped at 5 replicas and 1.04 of the fair share of calls.

My first guess, a disk that was too full to count as roomy, was wrong.

**Fix.** Only rates that were steady outlast their load. The test adds the node under the same load, and demands the same even counts during a pause in it.

**Test.** `TestASpikeInALeadersFirstReadingsKeepsNoNodeFromItsShare`. **Cost.** None.
