# Calls that ended early never showed that UDP was blocked

Area: clients. State: fixed.

It was in no release.

**Found by** the model tester of datagrams.

**How it showed.** UDP was dropped in the middle of a session. Of a caller's calls with a deadline of 15 ms, 83 of 748 failed. With 0.8.0's client none did.

**Cause.** Only a call that was 20 ms late started a check, and these had ended by then. So the session saw no loss until it had 64 datagrams outstanding.

**Fix.** A call is late when half of its time is over. One that ends unanswered, by its deadline or a cancellation, starts a check too.

**Test.** `TestCallsThatEndEarlyStillFindThatDatagramsAreBlocked`.
