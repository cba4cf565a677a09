# Three ways past the mark of an ID

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** A call from a clock 3 s ahead got a replay, and its next attempt applied. A repeat was told to begin again if its ID had been erased and brought back. An ID used just after an erasure was kept for a minute too long.

**Cause.** One time stood for both the end of an ID and the beginning of its last call.

**Fix.** A mark has both. A keep counts from the outcome, and a call that began after the end raises the mark before it is answered.

**Test.** `TestACallFromAFastClockDoesNotRunAfterItsReplay`, `TestNoAttemptOutlivesItsID` and `TestARepeatIsNotToldToBeginAgainAfterItsIDCameBack`.

**Cost.** Such a replay writes a record, so it is retryable on a frozen or full shard.
