# A late lock closed a partition after `reopen`

Area: backups and archives. State: fixed.

**Found by** a model tester, in [the new lock](../partition-lock.md).

**How it showed.** A restore was killed while its first step was delayed. `reopen` said that the partition was open, and the step then closed it.

**Cause.** Only a failing restore called its own request off.

**Fix.** Giving up always calls off the requests that are on their way.

**Cost.** `reopen` logs a record even for an open partition.

**Test.** `TestReopenCallsOffALockThatIsOnItsWay`.
