# Two restores could each take some shards of a cluster

Area: backups and archives. State: fixed.

**Found by** a model tester who read the code of release 0.6.0.

**How it showed.** Two restores with different backups or times that begin at once both fail, and neither can ever finish.

**Cause.** Each shard gave itself to the restore that reached it first.

**Fix.** A restore begins on shard 0 alone. That costs one commit.

**Test.** `TestOfTwoRestoresThatBeginAtOnceOneFinishes`.
