# A replica repeated an alarm that a recovery had ended

Area: recovery. State: fixed.

**Found by** the simulator, with the seeds 1147622 and 1725601.

**How it showed.** A node was kept out under an alarm for an entry that the shard had.

**Cause.** The replica had refused a salvage that dropped a committed entry. The next recovery took the entry in, and ended the alarm in the record. A replica forgot its alarm only at a seal, and this one never heard of that seal. It reported the alarm under a later epoch, where it passed for new.

**Fix.** It also forgets it in a new epoch that asks for its holdings. The service then has the alarm on record, or judges the copy by the rifts, and the copy is kept meanwhile.

**Test.** `TestAnAlarmIsLeftToTheServiceOnceThatLooksAtTheCopy`. Both seeds pass at 5c9cd20 with this change alone.
