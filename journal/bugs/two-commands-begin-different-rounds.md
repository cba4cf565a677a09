# Two commands left a standby's shards in different rounds

Area: backups and archives. State: fixed.

**Found by** a model tester who read the code. An earlier one had once seen a promotion that lost a race say that the shards cannot come to one time.

**How it showed.** In a test that holds two commands at the right moment, `promote --without-archive` could not open the standby. Whether the earlier sighting had this cause is not known. A promotion has since learnt to start again when it is overtaken.

**Cause.** Each command staged a round with an end of its own, and each won some shards. The end of a round deletes all that is staged.

**Fix.** A round begins on the first shard alone, which so decides between them. No command ends a round short of one that has begun.

**Cost.** One more commit in each round.

**Test.** `TestTwoCommandsLeaveAStandbyThatNeedsNoArchive`.
