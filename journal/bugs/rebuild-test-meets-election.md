# A test of the rebuild failed during an election

Area: tests. State: fixed.

**Found by** the full CI, once, on a crowded machine.

**How it showed.** In `TestRebuildUnderRunningNodesAfterAllMembersAreEmptied`, one status showed that all nodes had reported. The next showed three members up and no leader, and so did not name the command.

**Cause.** The second status fell into an election, and said so truthfully. The test was wrong to rule that out. What began the election is not known. A member with an empty folder that asks the others after their first election unseats the leader, and the test did not wait for all members. Neither 280 s of repeats on three cores nor a member with syncs of 400 ms showed it again.

**Fix.** The test waits until every member is up, and asks again if the status says that there is no leader. Any status from a leader must still name the command.

**Test.** The same test.
