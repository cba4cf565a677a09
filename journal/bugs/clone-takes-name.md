# Clones put live nodes out

Area: recovery. State: fixed.

**Found by** a model tester.

**How it showed.** Nodes started on copies of running nodes' folders, and took their names. With all three of a chain, reads gave old values and no alarm. A member's clone that advertised its address ran Raft in its seat.

**Cause.** A folder that listed a run was taken for proof that the run had ended.

**Fix.** [A run that still answers keeps its name](../names.md). A rebuild also prefers an original to its clone.

**Tests.** `TestNodesKeepTheirNamesFromTheirClones`, `TestWhenTheNextRunGetsTheName`, `TestAnOriginalThatWakesGetsItsNameBack` and `TestACloneOfARunningMemberWaitsUntilItHasTheAddress`. `TestTwoProcessesWithOneName` had required the bug, and now requires that the name stays.
