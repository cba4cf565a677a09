# A late order erased the last copy

Area: recovery. State: fixed.

**Found by** a model tester of the default settings.

**How it showed.** `discard` was accepted, and the order took 300 ms to reach its node. Both full copies were lost meanwhile. The node erased its copy, and 20 of 20 confirmed writes were gone. A paused node did so 10 s after the status had asked for that copy.

**Cause.** Only the service checked that a full copy existed, before it gave the order. The ordinary order to drop a copy had the same fault, although it takes the loss of a whole chain to show.

**Fix.** With either order in hand, the replica asks the epoch's full members, or its assembler. One answers only if it is in that epoch, has a sound and full copy, and knows of the order. The replica erases only with an answer to a question that followed the order. An age limit on the order would have rested on a clock.

The full copies can still be lost after one has answered, as they can just after the erasure. No further message could tell the two apart.

**Cost.** One round trip before each erasure. A node that reaches no full copy keeps its own, and the space that takes. The two messages are those of a read's confirmation, so no format changes, but release 0.6.0 ignores the question. In an upgrade a copy therefore stays until one full member of its chain has the new program. A model tester of this fix showed that `discard` then succeeded and did nothing. The leader now refuses it (`TestADiscardThatNoFullCopyCouldAnswerIsRefused`). So does the command, since the leader may be of 0.6.0 too (`TestADiscardThatCannotEndIsNotSentToAnOlderLeader`).

**Test.** `TestALateOrderErasesNothing` and `TestAnAnswerCountsOnlyForTheOrderThatItFollowed`.
