# A late request closed a restored partition

Area: backups and archives. State: fixed.

**Found by** a model tester, from a model's review of the code.

**How it showed.** The first request for the lock arrived after its retry had finished the restore. The partition stayed closed, with no command at work.

**Cause.** A lock was always granted.

**Fix.** A request for [the lock](../partition-lock.md) names the shard's version that the command has seen. It is refused if any lock has come or gone since, or the range has.

**Cost.** One more round trip, and level 2.

**Test.** `TestLateAndRepeatedStepsOfRestoresChangeNothing` and `TestALockIsNotTakenOnceThatIsCalledOffOrItsRangeWasAway`.
