# A full disk barred every rerun of a partition's restore

Area: backups and archives. State: fixed.

**Found by** a model tester.

**How it showed.** The disks filled midway. The feed gave way, so the archive had a gap, and the torn partition's restore was refused for good.

**Cause.** Any gap after the time counted as hiding commits, also one that lay wholly under the lock.

**Fix.** The lock says since when restores to one time have kept the partition closed. If that is the same before the gap and now, the restore goes on.

**Cost.** Two numbers in the lock. A restore to another time, or after `reopen`, is still refused, and so is one whose first lock never reached the archive.

**Test.** `TestARestoreGoesOnAfterAGapOnlyIfItsLockHasStoodThroughout`.
