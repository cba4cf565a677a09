# Twelve of a million seeds fail

**Found by** the simulator, with `-tags faults`, in the seeds 1 to 1,000,000 after the new rules for recoveries. No fix has been tried.

| How it shows | Seeds | Known so far |
|---|---|---|
| A false alarm | 130158, 767271, 809688, 975607 | In the first, the check judges a damaged member by the disk that it has after its destruction, and looks wrong |
| Not settled: "not placed yet" beside an open chain | 353289, 381200, 587920, 811908, 958714 | Not traced |
| Not settled: a recovery asks for `accept-loss` | 361297, 441498, 892117 | Not traced |

**Test.** `TestSeedsThatAreKnownToFail` has one seed of each row.
