# A small file's damaged inode still kept the whole node down

Area: storage. State: fixed with a limit.

**Found by** a model tester of [the first fix](bad-inode-ends-node.md).

**How it showed.** One bit was flipped in the inode of `identity`, `identity-copy`, `end-of-log`, the list of databases or `LOCK`, and every start failed. With one of Pebble's markers, every start after the first did.

**Cause.** Such a name is stuck: no file can be renamed to it, and it cannot be removed. The first fix named single calls, and missed these.

**Fix.** `durable.Stuck` now says for any call whether a name is the cause, or the disk. There are three kinds of file:

- All of a shard's names go through one file system, `disk.BlameStuck`. A file that cannot be removed stays. Any other call that meets one costs that database. This also covers the rename of the format's file, which the tester had not reached.
- The four files with fixed names take a detour, under a second name. It counts first, since the old content may become readable again. Going on without the file would have been simpler, but a stale list of runs or databases would then return.
- If `LOCK` is stuck, the folder itself is locked. A second lock file would not exclude a process that could still lock the first. Members do the same.

**Cost.** One more look at a name for each such read or write.

**Limit.** A second bad inode, that of a detour, ends the node, as that of a folder or of a log's bookmark does. Release 0.8.0 knows no detour. So after a repair of the file system, start this release once before you go back.

**Tests.** `TestOneBadInodeCostsTheFolderNothing`, `TestAWitnessWithABadInodeStillExposesAnOlderLog` and `TestACatalogWithABadInodeGoesOnListingDatabases`. `TestAFileWithABadInodeCostsAtMostItsReplica` now also flushes and starts again.
