# A shard that went back to its time as a standby split commits

Area: backups and archives. State: fixed.

**Found by** a model tester. A promoted standby's shard came back with an older folder. After `accept-loss`, `promote` opened it again and exited with 0, with up to 103 archived commits half applied.

**Cause.** The open homes [got their forgotten decisions again](refill-splits-commits.md) only while a backup was loaded, and this shard had the backup. A restore to a time did the same.

**Fix.** They get them whenever some shards are open and others are not. `--without-archive` refuses a shard that is behind the open ones. It cannot tell one that went back only to the replay's end from an interrupted promotion, and opens it on `--accept-loss`.

**Test.** `TestAShardThatGoesBackToBeforeItsOpeningSplitsNoCommit`.

**Cost.** A command that was interrupted while it opened the shards reads the changes since the last full backup again.
