# A checkpoint that ran out of inodes was called corrupt

Area: disk space. State: fixed.

**Found by** the model tester of disks.

**How it showed.** On a tmpfs with no inode left, `backup` and `verify` failed with "pebble: corruption", and each node audited its healthy database.

**Cause.** Pebble copies a table that it cannot link. The store took that copy for a merge's output, whose lack of space it reports as a cancellation. That error had no number of the system's, and so counted as damage.

**Fix.** Only a table in the database's own folder is a merge's. Both commands now say `no space left on device`.

**Test.** `TestACheckpointWithNoInodeForItsTablesIsNotCalledDamaged`.
