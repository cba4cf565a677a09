# A delayed repeat applied again once its ID had ended

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** A payment was kept for 10 s. Its repeat began at 7 s, was delayed by 5.5 s, and paid again.

**Cause.** The row outlasted only the calls that began before its outcome. An update also took its beginning from its first commit, so a slow function needed no delay.

**Fix.** An ID that ends [leaves a mark](../life-of-an-id.md), as a forgotten one does. A call that began while the ID was known is no longer told to begin again. An update begins before its function runs.

**Test.** `TestADelayedRepeatIsNotToldToBeginAgain`, `TestNoAttemptOutlivesItsID` and `TestAnUpdateBeginsBeforeItsFunctionRuns`.

**Cost.** Level 2. Each ID that ends costs one more row and its delete, and each new name a hash and one more look-up; neither was timed. A client whose clock is behind cannot use a name again until that clock has passed its end.
