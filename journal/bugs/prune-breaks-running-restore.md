# Pruning deleted the backup that a restore was loading

Area: backups and archives. State: fixed.

**Found by** a model tester, in release 0.6.0.

**How it showed.** A slow restore to a time within `--keep` failed for good, once that time had left it.

**Cause.** Pruning knew of no readers.

**Fix.** A reader leaves a file that names its backup, and pruning spares all from there on. The file goes when the restore has finished, or the standby has caught up. Otherwise it lasts for a day, so that the command can be run again.

**Cost.** A restore that is given up delays pruning by a day. One with keys that cannot write is not protected, and says so.

**Test.** `TestAnInterruptedRestoreKeepsItsBackupAndItsAim`.
