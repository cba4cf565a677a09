# A read timed out if a slow guest had a long reply

Area: several partitions. State: fixed.

**Found by** a model tester of [the fix for guests' replies](guest-reads-pass-memory.md). A guest took 3 s for its part. With a value of 100 kB the read was retryable after 20 s, where 0.6.0 answered in 4.

**Cause.** The home asks a second time once it has room for the reply. Both rounds counted against the 5 s that a call may wait, and each retry began with the first.

**Fix.** Each round has those 5 s, within the caller's deadline. The room at least doubles with each, so there are few.

**Test.** `TestASlowGuestHasAsLongForItsSecondRound`, which fails without the fix.

**Cost.** Such a read still takes twice as long as in 0.6.0.
