# Moves of large values kept the overdraft

Area: memory and overload. State: fixed.

**Found by** the model tester of overloads.

**How it showed.** While six callers kept renaming values of 4 MB, large reads and puts of other shards timed out.

**Cause.** A lease that took over another's bytes put them all on its overdraft. That made room for the next, so it never shrank.

**Fix.** A lease keeps its overdrawn bytes apart, and pays those back first. That also covers large writes and a connection's replies. A move's bytes go back when its own entry is applied.

**Test.** `TestAHolderThatTakesOtherLeasesPassesTheOverdraftOn` and `TestAMoveGivesItsMemoryBackWhileOtherEntriesAreUnderWay`.
