# A freeze reported success while added shards took writes

Area: resharding. State: fixed.

**Found by** reading: the command froze the shards of the status with which it began.

**How it showed.** If a reshard or a split moved a range to a new shard between that status and the freeze, the range stayed open.

**Fix.** Each shard's answer says how many shards its range table names, and the command goes on until it has frozen them all. A second status would not do, since it may be old, and a freeze must work without the membership service.

**Test.** `TestAFreezeFindsTheShardsThatWereAddedAfterItBegan`.
