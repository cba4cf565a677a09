# In a freeze, a repeat past its ID's deadline got no replay

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** It was `FROZEN`, although no ID ends in a freeze.

**Cause.** An earlier fix writes a mark before such a replay, or the call's next attempt would pass for a new call. A frozen shard writes nothing.

**Fix.** The shard notes when it was last thawed or restored. An ID that was due by then gets a mark that reaches to that time. An import ends an overdue ID only then, too: a model tester found that it paid twice without that.

**Cost.** A call with such a name that began in the freeze is too old afterwards. One whose clock is ahead of the shard's is still `FROZEN` until that has caught up.

**Test.** `TestACallThatIsReplayedInAFreezeNeverRuns`.
