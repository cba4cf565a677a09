# A read over two busy guests ran out of time

Area: several partitions. State: fixed.

**Found by** the model tester of the core.

**How it showed.** Each guest answered in about a second, but the read ended after 10 s.

**Cause.** The home freed one guest after 100 ms, and then the other. Its patience only doubled, and began anew with each retry.

**Fix.** When it asks a guest again, it waits at least twice as long as that one took. The other guests' keys are held for that long.

**Test.** `TestACallOverTwoSlowGuestsAsksEachAtMostTwice`.
