# "Caught up" lacked a guest's part whose range had just moved

Area: the change feed. State: fixed.

**Found by** a model tester, in 1 of 96,933 payments amid reshards, with no fault.

**Cause.** A node looks for a shard's holds when a poll arrives, and reads pages later. A range that came in between brought a hold that the answer did not name, and the consumer took that page as its proof.

**Fix.** Only a page for a place that was already reading in that shard is a proof.

**Test.** `TestThePageThatFindsARangeProvesNothing`. **Cost.** One more round trip before a consumer has caught up, after its start or a move.
