# A second refill closed its shard for good

Area: backups and archives. State: fixed.

**Found by** a model tester. One refill had left a range without a shard, and another shard was lost before `open-lost-ranges`. Its refill failed at every run, and that command waited for it.

**Cause.** A refill gives a guest its own decision if the home has no shard, but knew only of the ranges that it left out itself.

**Fix.** It also finds the ranges that were given to an open shard which does not have them. The status now says which shards are `moving`, since a range that is only on its way must not pass for lost.

**Test.** `TestTwoRefillsSplitNoCommitWhoseHomeHasMoved`, in which the first refill now fills that range, and `TestTheCopyThatARefillAdvisesBringsTheIDs`. It costs one optional field of the status.
