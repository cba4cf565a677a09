# On an ext4 that root had filled, a delete freed nothing behind a large flush

Area: disk space. State: open.

**Fixed for a few shards, and open for many.**

**Found by** the model that made [the backing](stuck-flush-blocks-deletes.md), as a limit of that fix.

**How it showed.** A node ran as an ordinary user on an ext4 of 2 GiB, with 250 MiB of saves and 20 MiB of unflushed rows. Root filled the disk, and the saves were deleted. A minute later nothing was freed, and writes were refused.

**Cause.** The flush deleted the whole backing, whose blocks went to [root's share](reserve-lost-to-root.md). Only a table that fitted a piece of the reserve could be written.

**Fix.** Once freed blocks are seen to be withheld, nothing more of the backing is deleted. A flush's table takes over one of its files instead, and ends before it outgrows that. A deleted range that spans such an end is divided, since the files of a batch must not overlap. Writes resumed within 10 s, with small and with large values on either side of the delete.

My first version hung in one run of four, with the backing unused. I did not catch it again, and found a cause by reading: blocks counted as withheld for as long as writes failed, also after some had become available. A table that has its first blocks cannot move, and nothing was given up for it. Seven runs passed after that was changed.

**Still open.** Blocks cannot pass from one file to another, so each table uses up a whole file: one of 4 MiB for each 3 MiB of changes, and then 16 pieces. Small flushes of many shards run out of those, and a value of nearly 4 MiB fits none. Smaller files would help the first case, and shut out more large values. Holding root's share as well would end both, for 5% of the disk in each process.

**Tests.** `TestADeleteIsFlushedBehindLargeTablesWhereFreedBlocksGoToRoot`, `TestFreedBlocksCountAgainOnceAnyAreAvailableThoughWritesStillFail` and `TestRowWriterAgainstAMap`. `TestManySmallFlushesFitTheirBackingWhereFreedBlocksGoToRoot` is marked as a known bug.
