# On a filled disk, deleting part of a shard frees nothing

Area: disk space. State: open.

**Open.**

**Found by** the model that fixed [the same for deleting everything](merge-blocks-reclaiming.md).

**How it showed.** Three nodes took 420 MB in values of 2 kB. Another program took every free byte of their disks, and 8 or 14 of 16 partitions were deleted. A minute later nothing was freed, and writes were refused.

**Cause.** A merge writes its live rows before it frees any table. The account sets that space aside, but no file holds it. So a merge has only half of the reserve, 16 MiB. Tables that hold only deleted rows need none, but those of level 0 span all partitions.

**Tried.** The backing also held the space for a merge, once others had begun to take that. With a disk for each node it worked: half of the data was deleted, and writes resumed within 10 s, whether the disk had filled slowly or at once.

But each node then became the other program for its neighbours. Three nodes shared a disk with 260 MiB free, and each needed 220 MiB for its merge. Today they take turns, and writes resume within 20 s. With the change one node finished and held the space for its next merge, and the others were still full after 70 s, in both runs. A member of the service on that disk would be pushed into its reserve too. A node cannot tell a neighbour from a stranger, and a hold that lapses is gone before an operator deletes anything. So the change was dropped.

**Test.** `TestDeletingHalfOfTheRowsFreesSpaceAlthoughOthersHaveTakenAllOfIt` is marked as a known bug. With the disk left alone, its delete frees the space.
