# A backup waited a minute for a hung head

Area: backups and archives. State: fixed.

**Found by** the model tester of backups.

**How it showed.** A backup of 3 s took 66 s when a head was paused during the copy.

**Cause.** Only the dial watched the shard's chain. The scan had just its time limit.

**Fix.** A scan that has heard nothing for 2 s looks at the status each second, and starts again once its node has left the chain. A node that has left and still sends may finish, since a backup has only three tries.

**Test.** `TestABackupLeavesAHungHeadThatHasLeftTheChain`.
