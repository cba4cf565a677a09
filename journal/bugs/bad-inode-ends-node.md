# One file's damaged inode kept the whole node down

Area: storage. State: fixed with a limit.

**Found by** a model tester of storage.

**How it showed.** One bit was flipped in a table's inode on ext4. Every start ended with `stat 000004.sst: bad message`.

**Cause.** Only the errors of opening and reading counted as damage. Such a file also cannot be looked at, locked, linked or removed. The log had the same fault for its segments.

**Fix.** Those errors count as unreadable, and so does `EUCLEAN`. A name that cannot be removed stays. Its database's folder is renamed, so that no start takes it for a database.

**Limit.** The file keeps its space until the file system is repaired. A damaged inode of a folder still ends the node.

**Tests.** `TestAFileWithABadInodeCostsAtMostItsReplica` and `TestAFileWithABadInodeStopsNoStartAndLeavesNoVerdict` try each file of a database and of a log.
