# An empty member was ready before it had any state

Area: failover and repair. State: fixed.

**Found by** a model tester, who gave the members empty folders one at a time, paced by `/readyz`. The service forgot everything in 9 of 10 runs.

**Cause.** The fix for members that keep dying lets an empty one follow the leader in place. Until that leader's first heartbeat, nothing said that it waited.

**Fix.** A member is not ready while its log is below its floor. My first version had it say that it waits, which elsewhere means that it has not started Raft, and failed a test of that.

**Test.** `TestAForgetfulMemberIsNotReadyUntilItHasTheLog`. **Cost.** None.
