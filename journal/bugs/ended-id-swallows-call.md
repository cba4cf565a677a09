# An ID that had ended still replayed

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** Behind a million expiring keys, a daily reward was a replay for 3 s after its ID had ended.

**Cause.** Only the sweep ended an ID.

**Fix.** A call ends a due ID that it names, as it does a due key.

**Test.** `TestNoAttemptOutlivesItsID`, in which half of the pauses have no sweep.

**Cost.** One more look-up in memory for each call with a named ID.
