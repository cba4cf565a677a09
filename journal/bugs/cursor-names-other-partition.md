# A snapshot's cursor had the name of another game's partition

Area: security. State: fixed.

**Found by** a model tester. A reader of `game-a/` went on from the cursor alone, and the next one had `game-b/user62@mail.examplf` in it.

**Cause.** My fix for cursors that pass a denied partition had such a snapshot walk all partitions, to find the one with the cursor's hash. A page could end at any of them.

**Fix.** The walk is gone. The snapshot of one partition has that name as its row from the start, so a consumer that may not see it still meets it.

**Test.** `TestASnapshotsCursorNamesNoOtherPartition`. **Cost.** None.
