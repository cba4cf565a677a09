# A test of erasing found its key in memory

Area: tests. State: fixed.

**Found by** the full CI, under the race detector.

**How it showed.** `TestAnEraseAnswersTheCallsThatWaitForTheDisk` waited in vain for its read to need the disk, and then in 12 of 993 runs on crowded cores. The read had been answered, with the right value.

**Cause.** The set-up asked for a flush as soon as its write was answered. That is at the commit, and a flush has only what is applied. So the write could stay in the log, and come back into memory at the restart.

**Fix.** The set-up reads the key before it asks for the flush. The test's checks are as they were. No second reader has seen this change.

**Test.** The same test, which then passed 1,549 times of 1,549.
