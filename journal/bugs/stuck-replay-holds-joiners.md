# One stuck replay held up all of a node's joiners

Area: failover and repair. State: fixed.

**Found by** the model tester of the core, by reading. It was shown in a unit test, and not on real processes.

**Cause.** Joiners wait for the replays of their node's full members, and waited as long for one that applied nothing. A chain's only full member is never replaced, so that could last.

**Fix.** A replay counts only while it has made progress within the time after which a replica is called stuck.

**Test.** `TestAReplayThatIsStuckHoldsUpNoJoiner`.
