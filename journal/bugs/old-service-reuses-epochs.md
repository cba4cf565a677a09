# A service on old folders used epochs again

Area: recovery. State: fixed.

**Found by** the model tester of forced recoveries.

**How it showed.** Nodes that knew better registered without halting it. They dropped acknowledged writes, or rejoined with another history under the same positions.

**Cause.** Memos were compared only with the present epoch, and equal positions passed for equal entries.

**Fix.** The state remembers a sum of the members of each epoch and seal, and whether it opened: up to 4,096 for a shard and 262,144 in all. It follows from the changes, so only snapshots grow. Any memo that differs halts the service.

A halt is not enough, since the rebuild would then mix the histories. So a shard that goes on without nodes that may know better jumps by a random number of epochs: after a forced recovery, and after a restart of the whole service while a member has not come back with its folder. The rebuild also refuses copies that are known to have used one number twice.

That left [the rollback of all folders at once](all-folders-rolled-back.md).

**Test.** `TestAnOldServiceIsHaltedByAMemoOfAnyEpochThatItHasReused`, `TestTwoCopiesOfTheServiceGoOnInDifferentEpochs`, `TestARestartedServiceStepsAsideOnlyIfAMemberIsUnheard` and `TestARebuildRefusesTwoHistoriesUnderOneEpoch`.
