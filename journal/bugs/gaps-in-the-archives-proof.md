# Seven gaps that a test of the archive's fixes found

Area: backups and archives. State: fixed.

**Found by** a model tester who tried to break those fixes. The first two were in release 0.6.0 too.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--check-only` passed, and the restore failed | The index ended before the backup's cut | The backup before is taken | `TestABackupWhoseCutTheIndexDoesNotReachIsPassedOver` |
| No full backup was ever taken again | A damaged draft was tried again and again | A new folder is begun | `TestAnArchiveThatCannotBeRestoredSaysSoAndHeals` |
| `promote` left imported IDs behind, and a payment applied twice | It looked only for requests | Edits of IDs count too | `TestAStandbyIsNotOpenedBesideAClusterThatTakesWrites` |
| An upgraded standby ended over an entry that it had long replayed | Its proof needed every entry | That passes over lost files | `TestAStandbyNeedsNoEntryThatItHasReplayed` |
| Pruning deleted a marked backup | It read the marks only once | It reads them before each backup | `TestPruningSparesABackupThatIsBorrowedMeanwhile` |
| A standby could not go back to 0.6.0 | Its points had a hash at level 1 | They have one from level 2 on | Only the tester's, which needs the old program |
| An expired key was tried without end | Its code was not among the lasting ones | It is | `TestAKeyThatIsRefusedIsNotTriedAgain` |

**Cost.** Below level 2 a standby's commands read the whole index at each start.
