# JSON calls ended with a status that the manual lacks

Area: the gateway. State: fixed.

**Found by** the model tester who checked clients' records, and the model tester of the libraries.

**How it showed.** A call whose time ran out while its body arrived got 504 and unknown. An unknown compression got 501.

**Cause.** An error without a response kept the library's status, and only its outcome was ours.

**Fix.** The status follows from the outcome. The gateway notes whether it has made a call, so a request that never ran is retryable.

**Test.** `TestARequestThatNeverRanHasTheStatusOfItsOutcome`.
