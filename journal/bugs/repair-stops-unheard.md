# A chain was never repaired while one member could not reach the service

Area: failover and repair. State: fixed.

**Found by** the model tester of the chains.

**How it showed.** The grace period ended, and a dead member returned, but the chain stayed at two full copies.

**Cause.** A member that the leader cannot reach would miss a planned epoch, so none was made. And since none was made, it never missed one and was never replaced.

**Fix.** Once a change is due, or a member is to be drained, the chain goes on without the absent member, if it keeps a full member and its length.

The simulator's lasting cuts then showed that nobody reports a cut between two such members, which is [another bug](two-members-unheard.md).

**Cost.** That chain has one full copy fewer until the node is back or its replica is rebuilt.

**Test.** `TestAMemberThatHasLostTheServiceHoldsUpNoRepair`.
