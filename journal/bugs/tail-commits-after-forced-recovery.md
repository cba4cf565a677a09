# The simulator refused a commit that a tail noticed late

Area: tests. State: fixed.

**Found by** seed 7771300 of release 0.5.0. The check was wrong, not the product.

**How it showed.** A node "applied an entry that is not committed". It was the tail of an open epoch, and all members had synced the entry. The news that the epoch was open took two seconds to reach it. Meanwhile `accept-loss` had chosen another history.

**Cause.** The product calls an entry committed once every member of an open epoch has synced it. The simulator waited for a tail to notice, and could add such an entry only to the present history. No product can avoid this case: the tail cannot tell it from one in which it was quick and its answer slow.

**Fix.** A forced recovery notes the undecided entries on each disk. A tail that has not heard of it may commit those into the lost history. It must still be the tail of an open epoch, and each member must have had the entry. The versions must be new, and the tail must keep the write until an operator discards it, which was not checked before.

**Test.** `TestATailThatCommitsAfterAForcedRecoveryKeepsTheWrite` does it with a real write, and finds that under an alarm.
