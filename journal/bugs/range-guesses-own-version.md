# A long commit passed a range condition that had guessed its version

Area: reads and expiry. State: fixed.

**Found by** `TestScansOfLongRunsAgainstModel` with 300 seeds: seed 136, twice in several hundred runs.

**How it showed.** A commit was refused at operation 20, and the model refused it at the range condition that was operation 6.

**Cause.** A range condition among the operations sees the commit's earlier writes, with the version that the commit would get in that run. A long commit skips the ranges that have held, but gets a later version if another commit comes between its runs. No scan gives a digest with such a version. The test's workload works one out, as any caller could.

I found this by reading, and the new test shows it. The seed did not fail again while I printed more, so I have not proved that it was the seed's cause.

**Fix.** The progress notes the first such range and the version. With another version that range fails.

**Test.** `TestARangeWithACommitsOwnWriteIsJudgedByItsFinalVersion`.
