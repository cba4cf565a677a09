# An index that ended at a full backup barred the latest restore

Area: backups and archives. State: fixed.

**Found by** a model tester. The newest entry was lost, and it was the first after a full backup. `restore` without `--at` said that the archive is incomplete, although the backup before was sound.

**Cause.** A backup was passed over if the index ended before its cut, but not if it had no entry after the backup at all.

**Fix.** Both are one case. The command also says so, and names the backup, which still restores on its own.

**Test.** `TestABackupAfterWhichTheIndexEndsIsPassedOver`. It costs one more listing.
