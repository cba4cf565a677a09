# A leader whose rack flapped declared the sound racks down

Area: failover and repair. State: fixed.

**Found by** the model tester of the fault scenarios.

**How it showed.** In each of three series of flaps all nine nodes of the other racks were declared down, and chains waited 5 to 8 s.

**Cause.** The leader measured silence while it heard nobody itself. Its own rack accused the others, and it committed the verdict on its return.

**Fix.** The planner's clock runs only while a quorum answers the leader, which sends an empty batch on a link that has rested for 20 ms. A follower takes a batch without its disk, so a slow disk does not stop the clock. After a stop of 150 ms or more, the leader plans nothing until it has heard all nodes again that it heard before, for at most twice as long as the stop: TCP brings the streams back one by one. A confirmation before each proposal was rejected, since the detector would have kept its verdicts. Cost: up to 50 small requests a second to each follower, and with members over 20 ms apart the time-outs and the grace period stretch.

**Test.** `TestALeaderThatIsCutOffWithItsRackDeclaresNobodyDown` and `TestTheLeadersClockStandsWhileItIsCutOff`.
