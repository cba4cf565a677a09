# A guest that was down stopped a Go client's other calls to the home

Area: several partitions. State: fixed.

**Found by** the model tester of calls over several partitions.

**How it showed.** 30% of a client's trades named a guest that was down. 20,871 of its 52,500 local trades failed, since its queue was full.

**Cause.** The calls that waited for the guest took all the room of their home's lane.

**Fix.** A lane sets a call over several partitions aside after 200 ms, or once it is answered `HELD`. Those have room of their own, and pause for up to a second between attempts. When that room is full, only new calls that name the same shards are refused. A lane may so hold three times as much, and a call may go on a second after its guest is back.

**Test.** `TestCallsThatWaitForAGuestHoldUpNoOthersOfTheirHome`, `TestACallThatWaitsInVainAsksLessAndLessOften`.
