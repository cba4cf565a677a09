# The feed had caught up without a guest's part

Area: the change feed. State: fixed.

**Found by** a model tester. 15 of 3,000 acknowledged payments were missing from a page with `caught_up`.

**Cause.** A home answers before its guests apply, and the goal was the guest shard's newest version.

**Fix.** Each page names the oldest hold of its place. The goal is fixed only by a page with no hold from before the first one. A hold that outlasts the timeout is `RETRYABLE`. Waiting in the node was rejected: one dead home would stop the records of all its guests' shards.

**Test.** `TestAPartCatchesUpOnceTheEarlierHoldsHaveApplied`, `TestAConsumerWaitsForTheGuestsPartsAsAReadDoes`.

**Cost.** A head lists its holds for each poll. The answer has a new HTTP header, which 0.6.0 ignores.
