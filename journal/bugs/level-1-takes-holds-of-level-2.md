# A cluster of level 1 took holds and traces of level 2

Area: upgrades. State: fixed.

**Found by** two model testers.

**How it showed.**
- A standby at level 1 followed its primary through `catena upgrade`, was promoted, and went back to 0.6.0. No replica could apply its log, and the shard was lost.
- A standby of 0.6.0 staged such a round, and could never be promoted.
- A backup brought guests' traces to level 1, where one later barred its name.
- An archive that the command of 0.6.0 began at level 2 kept format 1. That release restored it, and an undone ID answered as applied.

**Cause.** Three places each guessed from the rows whether they need level 2, and each missed some kind.

**Fix.** What leaves a cluster has that cluster's level, whatever it holds.
- A backup has the highest level of its shards at the cut. Only level 1 still goes by its rows, as release 0.6.0 promised.
- An archive's entry has the level that the node had pinned once it had read the records. No shard writes above that. Commands that would drop the label are refused: the archiver of 0.6.0, and any cut for 0.5.0.
- A restore refuses before it loads anything. A standby ends its round before the first such entry, stages none of it, and waits for its own upgrade. So it can be promoted at any moment.
- The head that logs foreign rows remains the last guard, with one function for backups and archives.

My first version read on after it had cut a round short, and so now and then called a sound index broken. Twenty runs of the new test showed that.

**Test.** `TestARoundEndsBeforeAHigherLevel`, `TestLevel1TakesNothingThatHasLeftLevel2`, `TestTheLastReleasesArchiverGetsNothingOfLevel2`, `TestAShardLogsNoForeignRowAboveItsLevel`, `TestEachFieldOfAForeignRowHasALevel` and `TestNoBackupBringsATraceToLevel1`.

**Cost.** No backup from after `catena upgrade` restores into 0.6.0. Before, one did until the first named ID had ended. An archiver of 0.6.0 ends at the upgrade.
