# Deadlines were late behind a slow call

Area: clients. State: fixed.

**Found by** the model tester of the clients, as a lead.

**How it showed.** While one call was slow, others ended 40 ms after their deadlines. It would have been seconds, now that a call may take minutes.

**Cause.** A lane kept a place for each call that had overtaken one in flight. The watcher counted those as calls in progress, and so looked less often.

**Fix.** Only calls in flight count, and slow ones move out of the ring.

**Test.** `TestCallsThatOvertookASlowOneNoLongerCount`.
