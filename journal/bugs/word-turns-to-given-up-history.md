# An accepted loss turns to the history that was given up

Area: recovery. State: fixed.

**Found by** a model tester of [the earlier fix](rebuild-picks-closed-chain.md).

**How it showed.** The operator stopped one history's nodes, accepted the loss, and started them before the shard had opened. It waited again. When the chosen nodes later restarted, it opened on the other history.

**Cause.** The word was bound to the highest position within reach, of whichever history. My first fix only held the recovery back while both were up.

**Fix.** The position that the word was given for names its history. If the shard has two after a rebuild, a copy whose table leaves that position out takes no part in the recovery, does not restart it, and gets its alarm. If the chosen nodes fail, the word lapses. The rule that held the recovery back is gone.

**A wrong guess.** I first took every such word for a choice. The simulator's seed 308 then lost committed writes, since the position was only a stale copy's write in flight. The word now counts as a choice if two histories were seen when it was given, which `Without` records, or if the copy lacks an epoch that has opened.

**Cost.** If too few nodes are left for a chain, the operator must discard a given-up copy or add a node. No format has changed.

**Test.** `TestAnAcceptedLossNeverTurnsToTheHistoryThatWasGivenUp`.

**Since then** the choice could still turn after a change of leader, and [a simpler rule](../one-history-after-a-restart.md#a-word-names-a-history) has replaced this one.
