# An old standby cannot refill a lost shard

Area: backups and archives. State: fixed.

**Found by** a model tester. A promoted standby that was older than its archive's `--keep` lost a shard, and `promote` said that there was no backup.

**Cause.** A refill reads only the backup that the standby began with.

**An attempt, which was undone.** The refill took a later backup. Another model tester showed that a standby which still followed then loaded that backup into its sound shards too, over newer writes, and `promote` exited with 0. A later backup may go only into shards that have loaded no other.

**Fixed** by that rule: see [what a refill gives a shard](../refills-and-imports.md). The test is `TestAStandbyThatHasOutlivedItsBackupFillsALostShard`.
