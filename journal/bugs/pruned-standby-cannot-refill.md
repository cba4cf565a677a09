# An old standby could not fill a lost shard

**Found by** a model tester.

**How it showed.** Once `--keep` had deleted its first backup, `promote` said that there was no backup.

**Cause.** `loadBase` read only the backup in the name of the restore.

**Fix.** It takes the newest backup before the other shards' time. Counts of loaded rows hold for one backup only, so the shard first stores the choice in its replay point, and a rerun takes that backup or refuses.

**Test.** `TestAStandbyThatHasOutlivedItsBackupFillsALostShard`.

**Cost.** No new record or field. A point with no time may now have an entry.
