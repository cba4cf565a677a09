# After the loss of its home, a commit ran again where no guest had a trace

Area: request IDs. State: fixed.

**Found by** a model tester, and by reading.

**How it showed.** A retry paid again after `accept-loss`: if it was an update's run with other guests, if the commit was from level 1, or if the guests had come from an export.

**Cause.** Only the traces of the guests that a retry names could stop it. Level 1 leaves none, and an export dropped traces and stand-ins.

**Fix.** The home turns away each update and each commit over several partitions that began [before its loss](../ids-after-a-loss.md). An export has the traces of named IDs, the stand-ins and the time of the loss.

**Cost.** Such calls that were waiting for the shard are `TOO_OLD`, although they never ran. An export with those lines needs level 2 to be imported.

**Tests.** `TestAnUpdateWithOtherGuestsCommitsOnceAfterALoss`, `TestACommitFromLevel1PaysItsGuestOnceAfterALoss`, and those in `adopt_test.go`.

**Since then** [a home learns what its guests applied](../traces-go-home.md), which has replaced this rule and its cost.
