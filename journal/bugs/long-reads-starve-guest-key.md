# Slow reads starved all writes to a guest's key

Area: several partitions. State: fixed.

**Found by** the model tester of the core.

**How it showed.** With no fault, six callers made reads of a second that got one key of a guest. Every write to that key ended after 10 s.

**Cause.** A hold of 200 ms was taken for that of a home which is down, and younger calls passed those that waited for it. Their holds then counted in the same way.

**Fix.** A younger hold counts as overdue only 200 ms after it was asked to give way. A home now gives way also while its call waits for the disk or a latch. So a write waits for the holds that were there before it, and the reads that have passed it start again.

**Test.** `TestSlowReadsThatOverlapStarveNoWrite`.
