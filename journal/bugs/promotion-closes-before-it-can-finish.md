# A promotion closed the old cluster, and then failed

Area: backups and archives. State: fixed.

**Seen:** by a model tester. A standby of a lower level, or one that needed a lost file, had the old cluster cede and was then refused. No cluster answered. A sound standby was refused next, since the first was said to take writes.

**Cause:** the replay came after the closing. And any shard that was not frozen counted as writable, even one that had never opened.

**Fix:** the standby replays up to the archive's end first, as its follower would, and only then is anything closed. A standby that has never opened takes no writes, so it cedes to the later one, and can then not be opened.

A damaged archive used to be closed by the failing command, and the standby opened by `--without-archive`. That order would now leave the old cluster open, so `--stop-short` does both. We did not let `--accept-loss` alone do it: an operator who gives up the last seconds would lose hours that an upgrade or another standby could save.

**Test:** `TestAStandbyCanBeOpenedWithoutChangesThatAreLost` and `TestAStandbyThatNeverOpenedBlocksNoOtherAndStaysClosed`.

**Cost:** none. A failure of the standby itself can still come between the closing and the opening, and the same command or another standby then finishes.
