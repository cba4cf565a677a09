# A copy from before the last open epoch was served

Area: recovery. State: fixed.

**Found by** the model tester of forced recoveries.

**How it showed.** A snapshot from epoch 1 opened as whole, although the service had recorded that epoch 4 opened with that node in it.

**Cause.** Only a rebuilt service compared the end of history with the last epoch that opened.

**Fix.** Every recovery does. Each member logs the opening entry before its epoch opens, so within f this never waits. The planner's model had one epoch for all entries, and now has real tables.

**Test.** `TestACopyFromBeforeTheLastOpenEpochIsNotServed`, and the simulator's `checkAssembly`.
