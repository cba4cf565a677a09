# A rebuild mixed two histories after all folders were rolled back

Area: recovery. State: fixed with a limit.

**Found by** the fixer of [the old service's epochs](old-service-reuses-epochs.md), who left it open.

**How it showed.** On real processes: three members and three nodes are copied, go on to epoch 10, are rolled back, and go on to epoch 5. One node then starts on its later folder, and the service is rebuilt. The write of epoch 5 was gone from all replicas, with no alarm.

**Cause.** Nobody was missing after the rollback, so nothing jumped, and both histories had an epoch 5. The later folder looked like a true successor.

**Fix.** Every recovery that no running member vouches for goes on in a random epoch, as a forced one did. That had been rejected because each jump seemed to need an era of versions. It does not: within an era versions already skip 2^24 for each epoch. If only some members have restarted along with the service, the shard steps aside as it does for an unheard one.

That alone kept the writes under an alarm, but the rebuild served whichever history had drawn the higher number. So a rebuild now asks the operator whenever a copy has writes in an epoch that the highest history never had. That replaces the rule about rival rebuilds, except below a trimmed table. Within the contract every epoch with a write is on the history, so nothing else waits.

| Option | Why not |
|---|---|
| The halted service refuses the rebuild if it has opened an epoch since its restart | The procedure empties the members' folders, and a second restart forgets the first |
| Jump at the first chain after each restart of the service | Tried. It needs a flag in the record, and misses a restart whose first leader dies early. It gave seed 3021370 a false alarm, which showed that the rift of a step aside could cover an opening entry of the history. That is mended too |
| Nodes store the list of the service's starts | It needs the epoch of each shard at each start, in the memo and the map |
| A random mark for each epoch in the table | It changes the log's, the database's and the backups' formats |

**Cost.** Epochs are large after the first restart of a whole chain. Versions rise by 2^43 on average at each, and so pass 2^53 after some hundreds. A rebuild asks again about a kept copy of a history that an earlier `accept-loss` gave up.

**A fault of the fix** (seed 2231886). The jumps took versions across the gaps between eras. That has [its own entry](restarts-disorder-versions.md).

**A copy from before the first epoch opened** needs no recovery, so nothing jumped. A restarted service now doubts such a shard too, and its first chain steps aside. A member that began with an empty folder does not count as restarted, so a new cluster still starts at epoch 1. `TestCopiesFromBeforeTheFirstEpochOpenedShareNoEpoch` failed for a copy of each stage. On real processes, two starts from one copy of the members' folders both opened epoch 1, and now open different ones.

**What is left.** Two copies meet in an epoch with a chance of their number of epochs in a million. The death of a restarted service's first leader has [its own entry](first-leader-hides-restart.md).

**Test.** `TestARebuildSeesThatAFolderWhichIsFarAheadIsOfAnotherHistory` fails without either half. It used to make up a memo three epochs ahead of the service's, which no service would now issue. It now runs both histories from the same copies, and requires the question, not a refusal. Also `TestARestartedServiceStepsAsideIfOnlySomeMembersHaveRestarted` and `TestAStepAsideLeavesNoOpeningOfTheHistoryInItsRift`.
