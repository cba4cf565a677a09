# An idle log could stay at 21 MiB

Area: disk space. State: fixed.

**Found by** the model fixer of the calls, in a run of `TestAnIdleClusterGivesSpaceBack` with the race detector on three crowded cores.

**How it showed.** Two minutes after the deletes a node still had 21 MiB of log, where the test allows 20.

**Cause.** An idle log shrinks while it takes over twice its target of 8 MiB. That sum left out the segment that is prepared next, which may have 8 MiB from the time of the load. So a log that had grown only a little stayed at up to 24 MiB. That the slow run had gone quiet, shrunk and grown again is inferred from its size. The test below gives 20 MiB.

**Fix.** The prepared segment counts.

**Test.** `TestAnIdleLogGivesBackItsNextSegmentToo` failed before. With the fix it also passed with 40 amounts from 1 to 40 MiB.
