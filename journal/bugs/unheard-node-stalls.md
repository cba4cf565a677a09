# A node that had lost the service stopped its shards with any further fault

Area: failover and repair. State: fixed.

**Found by** the model tester of the core.

**How it showed.** A head lost its link to the leader, and later its disk stalled. No write committed for 40 s, with two spare nodes idle, and status called the shard whole.

**Cause.** A node's stall, stuck replicas, slowness and full disk travelled only in its own heartbeats. Its links kept beating, so nobody accused it.

**Fix.** The echoes that [carry its cuts](two-members-unheard.md) also carry a `Trouble`, which sums up all else for which the service replaces a node. One that has halted counts as failed, spare node or not. One that is slow or out of room gives way to a spare.

I first replaced every member that had been out of reach for 5 s, if that cost no length. `TestHealthyChainsAreLeftAlone` failed, and rightly: a leader with a bad network would take full copies from chains that work. That rule also did nothing where there is no spare.

**Cost.** Such a stall is found after 2 s at the least, where a node in contact needs 75 ms. Its slowness is judged by `--slow-from` alone, without its peers' readings.

**Test.** `TestAMemberThatHasLostTheServiceAndStallsIsLeftOutWithoutASpareNode`, `TestAMemberThatHasLostTheServiceAndIsSlowGivesWayToASpareNode`, and the trial `unheard-no-spare` of `lasting-cuts`.
