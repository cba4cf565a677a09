# A flush that found no space kept deletes from freeing any

Area: disk space. State: fixed with a limit.

**Found by** the model tester of disks.

**How it showed.** On a full disk, 460 MiB were deleted in one shard while another had a flush that did not fit. No space came back. After the first fix it still showed with both in one shard: on ext4, 220 of 221 MiB were left a minute after the delete.

**Cause.** There were two.

1. Unhurried flushes take turns, and one kept the node's turn while it waited for space or for a merge. The upgrade's turn had the same flaw.
2. A database changes only in order, so a delete needs the space for all changes before it. The account counted that space as promised, but nothing held it, so another program could take it.

**Fix.** A database gives its turn back as soon as its tasks are held up. And the node holds the promised space in preallocated files, the backing, which merges and checkpoints may not take. On ext4 the delete then freed its space, and writes resumed, in 3 s.

**Not chosen.** A flush that takes in the generations behind it would have passed the test that was marked for this bug. But it helps only where the delete hides those very rows, and not with old saves behind new trades, or behind a checksum's checkpoint. Flushing deletes ahead of their turn would give up that a database is the state at one position, on which snapshots and recoveries rest.

**Cost.** The data folder is larger by 5/4 of the most that was unflushed in the last 15 s. That counts as free. On tmpfs it takes memory.

**Tests.** `TestAFlushThatWaitsForSpaceHoldsUpNoOtherShard`, `TestADeleteIsFlushedAlthoughOthersHaveTakenTheSpaceForTheRowsBeforeIt`, and the two in `space/backing_test.go`. The second replaces the marked test, whose disk refused every write past 256 KiB of a file, whatever the node held or freed. The new one has a disk with a size, deletes the old rows as well as the new, and asks that the space comes back.

**Limit.** On an ext4 whose share for root is used up, freed blocks go to nobody else, so a flush [takes the backing's files over](backing-lost-to-root.md).
