# The test of expired calls failed on a crowded machine

Area: tests. State: fixed.

**Found by** one full run of CI at a load of 300 to 450 on 32 cores.

**How it showed.** `TestExpiredCallsDoNotHoldUpLiveOnes` found its live call refused as overloaded. With the race detector, on one core beside 15 busy loops, it failed 6 runs of 6.

**Cause.** The test was wrong. It read the clock anew for each of its 31 frames, and a queue rightly refuses a frame that comes half a second after its first. So it asserted that it could make 4 MB of frames in that time. The first guess was the second after which a replica refuses what is queued, but nothing ticks in that rig.

**Fix.** All frames have one time of arrival, taken from the replica's step. So all 30 have expired when that step looks, which held only for the earliest before. The test now also asks that the reason is the deadline.

**Test.** The same one. It passed 10 runs of 10 in that crowd. It hangs, as it should, if a replica does not come back after a batch that has all expired.
