# Two seeds answered a write that a recovery had lost

Area: tests. State: fixed.

**Found by** a run of a million simulator seeds: 143943 and 790886, at 80ec400.

**How it showed.** A head answered applied for a request that was no longer in the history.

**Cause.** The check was wrong. In both seeds the call arrived before the loss, and its write did commit. The head had not heard of the recovery, and got the tail's acknowledgement late. A client cannot tell that from an answer which left in time and was slow in the network, and no protocol can recall one of those.

**Fix.** The check allows such an answer only if the call arrived before the recovery, the head is still in an earlier epoch, and the write committed in its own history. With that change alone, both seeds pass at 80ec400.

**Test.** `TestAHeadMayAnswerACallFromBeforeALossLate`, which also sees that a later call, or a write that never committed, still fails the check.
