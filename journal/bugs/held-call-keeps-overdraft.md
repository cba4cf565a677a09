# A call that waited for a held partition kept the overdraft of reads

Area: memory and overload. State: fixed.

**Found by** the model tester of the clients. The starving write was found by reading the code for the fix.

**How it showed.** Eight moves of 4 MB waited behind a long commit. Meanwhile 12 of 179 large reads of other shards timed out after 10 s. Also, a commit with a named ID into the ranges of long commits waited for as long as those kept coming (in a test of the store only).

**Cause.** A call that had waited for memory kept it while it waited for a hold. That was meant to give it both at once. What it had fetched it did give up, and the next long call took the hold while it fetched again.

**Fix.** A call that waits for a hold keeps nothing. Doing only that made the move starve in the test, as the write did. So a call that holds have thwarted twice becomes long and gets a turn of its own. If it then lacks memory it keeps that turn, but holds no keys. Memory never waits for a turn, so the two cannot deadlock.

**Cost.** While such a call waits for memory, its partition's other long calls wait too.

**Test.** `TestACallKeepsNoMemoryWhileItWaitsForAHoldAndStillEnds` and `TestAWriteThatNeedsTheDiskGetsItsTurnAmongLongCommits` failed before. The end of `TestAgainstModel` ran one replica's calls at a time until it had no holder, and hung on a kept turn whose memory the other replica's unrun calls had. It now runs both, to the same condition.
