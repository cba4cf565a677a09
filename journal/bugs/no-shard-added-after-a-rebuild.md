# No shard could be added after a rebuild of the service

Area: recovery. State: fixed.

**What was wrong.** An added shard began at epoch 1. After a rebuild, nodes ignore configurations of earlier generations, so it never opened, and `reshard` waited for good.

**How it showed.** `promisecheck --moves --folders`, whose forced recoveries come before its first reshard. The simulator's nodes lack that filter, and the cluster test only shrank after its rebuild.

**The fix.** An added shard begins in the present generation. `TestMovedRangesOutlastTheLossOfTheMembershipService` now also grows.
