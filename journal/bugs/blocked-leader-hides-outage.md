# A leader that waited for its disk said that all was well

Area: failover and repair. State: fixed.

**Found by** the model tester of the operator's tools.

**How it showed.** With the leader and a follower out of space and two nodes dead, status said `ready`, and no page fired.

**Cause.** Ticks and writes share a goroutine, so a blocked leader never checked its quorum, and went on saying that it leads.

**Fix.** A member says that it leads only if Raft has had a tick within the longest election time-out, 2 s. Otherwise it is `waiting`, for whatever cause. Status and the metrics both use that answer.

**Test.** `TestALeaderThatWaitsForItsDiskDoesNotClaimToLead`.
