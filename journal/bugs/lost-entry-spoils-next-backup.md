# A damaged entry spoiled the full backup after it

Area: backups and archives. State: fixed.

**Found by** a model tester, in release 0.6.0.

**How it showed.** With one byte of entry N changed, no time after `full/N` could be restored.

**Cause.** Readers began their search and their chain at entry N, although the backup has all of its records.

**Fix.** They begin at N + 1. If N can be read and is later than the backup's cut, it was lost and written anew, and the backup is passed over. That costs nothing.

**Test.** `TestAFullBackupNeedsNoEntryFromBeforeItsCut`.
