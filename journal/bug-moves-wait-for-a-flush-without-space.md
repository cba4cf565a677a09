# Shards could not move off disks that another program kept full

**Found by** the model tester of the operator's tools, as a lead.

**How it showed.** Another program took every free byte of all three nodes' disks, until their flushes waited for space. Three nodes were added, as status advised. After 90 s of a drain, all four copies were at 0 B. The tester once saw such copies hold up a healthy shard's repair; one more run did not repeat that.

**Cause.** A snapshot first waited for a flush of all that was applied, and that flush waited for space.

**Fix.** Once a flush has found no space for 5 s, the snapshot is made of the database as it is. The log keeps every entry that the database lacks, so the joiner fetches the rest from there. In two runs the drain then ended within 18 s, all shards took writes, and every key was right.

**Cost.** Each checkpoint may take a piece of the source's reserve, which the other program then gets. The three old nodes ended as `exhausted`. A damaged receiver that had applied more than the snapshot has discards it, and asks the next source.

**Test.** `TestAShardWhoseFlushFindsNoSpaceStillGivesASnapshot`.
