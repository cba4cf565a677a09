# A sync that failed for want of space was repeated for ever

Area: storage. State: fixed.

**Found by** the model tester of disks.

**How it showed.** One node's thin pool ran dry. It repeated its flush each second, its shard stopped, and status said that all was well.

**Cause.** A sync's `ENOSPC` looked like a write's, so flushes, merges, collection and checkpoints all tried again.

**Fix.** The node's file system wraps the error of every sync, of files and folders, in a type that never counts as want of space, and stops the node itself. So no caller can pass over it. A failed sync of a temporary copy or of the disk's trial now stops the node too.

**Test.** `TestASyncThatFindsNoSpaceIsFatalAndNotRepeated`.
