# Large holds of a home that was down kept all large parts out of a shard

Area: several partitions. State: fixed.

**Found by** the model tester of calls over several partitions.

**How it showed.** After three reads of 3 MiB had lost their home, no part of 100 KB got into their guest's shard.

**Cause.** Holds and their replies counted against one bound of 8 MiB, however long they stayed.

**Fix.** After a second a hold no longer counts there, and it drops a large reply after its next repeat. The effects of writes must stay, so large parts are still turned away if those reach 24 MiB.

**Test.** `TestLargeHoldsOfAHomeThatIsDownLeaveRoomForOthers`.
