# After a rebuild, one scarred log needed accept-loss

Area: recovery. State: fixed.

**Found by** the simulator, whose operator was then taught to give the word. [A review of its checks](../review-simulator-checks.md) pointed that out.

**How it showed.** A head fails with writes that no other node has, and a bad block takes one of them. The service is lost before the next epoch opens. The rebuilt shard waited for `accept-loss`, although two nodes had every acknowledged write.

**Cause.** A rebuilt service does not know the last chain, so it let every copy vouch for the end of history, unless the newest chain in the memos showed that it had lost its disk. The scarred node was not in that chain.

**Fix.** A copy that goes on past a hole which nobody can fill vouches only if a memo shows that it was a member and has its disk, or if it has the only write of a later epoch. Any other is treated as in an ordinary recovery: its entries are used as far as they reach, and it is kept under an alarm. The simulator's operator no longer accepts a loss within the contract.

My first rule took any entry of a later epoch for that. Seed 234474 then waited within f failures: its folders had no memos, and only the scarred log had the openings of two epochs that never opened. An opening proves nothing, while a write shows that its epoch opened.

**Test.** `TestAScarredLogNeedsNoOperatorAfterARebuild` and `TestWithoutMemosAScarredLogIsWaitedForOnlyIfItsLaterEpochHasAWrite` failed before. `TestAfterARebuildAGapBeforeTheWritesOfAMemberWithItsDiskIsALoss` shows that a joiner's gap still makes the shard wait.
