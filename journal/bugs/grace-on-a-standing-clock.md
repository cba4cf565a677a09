# A grace period of five minutes took seven

Area: failover and repair. State: fixed.

**Found by** `rack-flap --rate 20000` on 8 cores, which gave up waiting for the rebuild. That began 405 s after the rack had gone, where 300 were due. Release 0.5.0 has the same code.

**Cause.** Two fixes met. Grace periods count the leader's pauses, from the clock that the planner is given. [A later fix](cut-off-leader-evicts.md) stopped that clock whenever
a quorum had not answered for 40 ms. The Raft log showed it: the service's clock read 70 s after 163, and 370 after 569. Members that are far apart would lose time in the same way.

**Fix.** The service also tells the planner how long it has really led. Time-outs for failures keep the clock that stands.

**Test.** `TestGracePeriodsRunOnWhileAQuorumIsSlowToAnswer`.
