# Small nodes still pass their budget when all return at once

**Found by** the model tester of the memory fixes.

**How it showed.** Three nodes of 128 MiB had 100 shards and 300 callers with values of 399 kB. After a pause and a kill of all, 7 of 9 runs reached 130 to 134 MiB. The lead's three runs on the final code reached 133 to 136. With no fault the peak was 121.

**Cause.** Unknown; nobody has taken a heap profile. [Turns at the log](bug-return-passes-memory.md) had brought one returning node from 144 to 117 MiB.

**Fix.** None yet.

**Test.** `TestNodesOfManyShardsThatAllReturnUnderLoadFitTheLeastBudget` is marked as a known bug. It is milder than the finder's script, with one kill and no pause, and reached only 110 MiB in its first run.
