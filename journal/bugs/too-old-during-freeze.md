# An ID that a frozen cluster called too old ran after the cut-over

Area: request IDs. State: fixed.

**Found by** the model that checks clients' records against the promises, when it was asked to judge an excuse in its checker.

**How it showed.** In the documented cut-over the old cluster stayed frozen for longer than its `--id-window`, and answered an ID that had never arrived with `TOO_OLD`, which is final. The new cluster had a longer window, and applied it. It ran once, never twice.

**Cause.** The edge of the ID window moved on during a freeze, so the backup lacked something that the old cluster's later answers relied on.

**Fix.** The edge stands while the shard is frozen, and catches up at the thaw. Such an ID is answered as frozen meanwhile. No ID is added during a freeze, so that costs no space.

The finder's second case stays: 0.4.0 gave the answer, the cluster was upgraded, and this release made the backup. That release answered by its clock and kept no record, so no evidence survives. The changelog's upgrade step named only that release's own backups, and now covers this too.

**Test.** `TestNoIDGrowsTooOldDuringAFreeze`. In the finder's cut-over the old cluster now says `FROZEN`, where the script waits for `TOO_OLD`.

That step's first wording said "writes". The fix's model tester showed that only those with expiring IDs move the edge.
