# The feed had transactions that nobody had committed

Area: the change feed. State: fixed.

**Found by** a model tester. Up to 4% had no ID and no change.

**Cause.** The end of a decision gives the next record an empty label, which marks it as committed. Such ends come last in an entry, so only another end is ever marked.

**Fix.** A reader leaves out a record with neither an ID nor a changed key. That also cures the records that are stored already, and replicas of both releases go on storing the same bytes.

**Test.** `TestTheEndsOfDecisionsAreNoTransactions`.

**Cost.** None.
