# A small file's damaged inode keeps the whole node down

Area: storage. State: open.

**Found by** a model tester of [the first fix](bad-inode-ends-node.md).

**How it showed.** One bit was flipped in the inode of `identity`, `identity-copy`, `end-of-log`, the list of databases or `LOCK`, and every start failed. With one of Pebble's markers, every start after the first did.

**Cause.** Such a name is stuck: no file can be renamed to it, and it cannot be removed. The first fix named single calls, and missed these.

**Fix, in part.** `durable.Stuck` says for any call whether a name is the cause, or the disk.

- All of a shard's names go through one file system, `disk.BlameStuck`. A file that cannot be removed stays. Any other call that meets one costs that database.
- If `LOCK` is stuck, the folder itself is locked. A second lock file would not exclude a process that could still lock the first. Members do the same.

**What was taken out again.** In 58e61986 the four files with fixed names took a detour under a second name, which counted first. Another model tester repaired the file system and went back to 0.8.0, which knows no detour and so read the old `identity`. That vouched for a log which had gone back. With the other two disks empty, the shard opened without three of six acknowledged keys, in 5 of 5 runs. On the way forward, the stale detour made a node disown a complete copy. A node that stays down is the lesser harm. A detour needs a level, so that no older program opens the folder.

**Tests.** `TestAFileWithABadInodeCostsAtMostItsReplica` now also flushes and starts again. `TestOneBadInodeCostsTheFolderNothing` is marked for the identity's files.
