# Refilling a lost shard dropped parts that the backup had

Area: backups and archives. State: fixed.

**Found by** a model tester, from a model's review of the code.

**How it showed.** After a restore, a shard's loss and the same restore again, a home had paid 1,762 and its guest had 1,752.

**Cause.** The backup had those parts as holds. The home had forgotten its decisions after the first restore, and so called the reloaded holds off.

**Fix.** Before it opens the refilled shards, the restore gives the open homes those decisions again. The usual rules then finish the commits, so no fourth place settles holds.

**Cost.** A refill reads the pieces that have decisions once more, and needs level 2 if it finds any for its shards.

**Test.** `TestARefillSplitsNoCommitThatItsBackupHasWhole` and `TestARefillSplitsNoCommitThatItsArchiveHasWhole`.
