# A read of many small range guards no longer ended

Area: reads and expiry. State: fixed.

**Found by** the model tester of the gateway's fixes. [Giving way](long-calls-stop-their-shard.md) had caused it an hour before.

**How it showed.** Beside 20 saves of 1 MiB a second to its partition, a read under 999 guards of 99 keys timed out after 10 s. It had taken 0.28 s. And if each save also deleted a missing key in a small guarded range, a read of large guards still held its shard for 2 s at a time, and the chain went through 24 epochs.

**Cause.** A read gave way for ever unless it had to sum a remembered guard twice, and never again once it had. Small ranges are not remembered, so the first read started again at each guard. The second lost one cheap digest, and then held on through all the rest.

**Fix.** A read counts the keys that it sums for the first time against those that it sums again, and gives way while the first are more. The finder's scripts now give 0.7 s for the first read, and 22 ms for the longest trade beside the second, in one epoch.

**Test.** `TestAReadOfSmallGuardsThatGivesWayEnds` took 137 runs before the fix and 12 after. My first bound, four times an undisturbed read's 2 runs, ignored that giving way costs runs of its own. The bound is now half the number of guards. `TestAReadGoesOnGivingWayAfterItHasLostACheapDigest` has the second case: a flush waited for 68 of the read's 79 runs before the fix, and for 9 of 86 after.

**Second reading of that bound,** by a model that had not written it: it is sound. The test was new, and 8 was a guess that the fixed code had never met. The count is the same in every run, 12, so the bound hides nothing that comes and goes. The old code's 137 fails it, and so do 31 and 70, from planted faults that count repeated work at a quarter and a tenth. It would pass a read that takes 2.5 times its present runs.
