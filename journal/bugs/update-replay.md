# A repeated update said that nothing had changed

Area: clients. State: fixed.

**Found by** the model tester of the clients, and the model tester who checked clients' records.

**How it showed.** `UpdateWithID` under an applied ID returned invalid or conflict if its function now made an invalid read or change, or kept losing in its reads. A caller who believed that would order again.

**Cause.** Only a run's commit, or a function's own error, ever reached the head with the ID. The other ways out asked only if this call had lost a run.

**Fix.** All failures leave through `update.fail`, which first looks at a shared ID, and reports unknown if it cannot. Resolve would cancel the ID, which an invalid request must leave free. So the look is a run with two guards that contradict each other: the head replays before it checks any. It also follows each conflict in a read, since no time is left at the deadline. That costs one round trip to the head each time. A plain `Commit` still says retryable, which is about that call alone. A resolve in JSON that is turned away before it runs is now unknown too.

**Test.** `TestARepeatedUpdateGetsItsOutcomeHoweverItsFunctionFails`, `TestAnUpdateThatFailsLeavesItsIDFree` and `TestASharedUpdateThatCannotAskIsUnknown`.
