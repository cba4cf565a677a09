# Shards could not move off disks that another program kept full

**Found by** the model tester of the operator's tools, as a lead.

**How it showed.** Another program took every free byte of all three nodes' disks, until their flushes waited for space. Three nodes were added, as status advised. After 90 s of a drain, all four copies were at 0 B. The tester once saw such copies hold up a healthy shard's repair; one more run did not repeat that.

**Cause.** A snapshot first waited for a flush of all that was applied, and that flush waited for space.

**Fix.** None: the attempt was undone. Once a flush had found no space for 5 s, it made the snapshot of the database as it was, and the joiner fetched the rest from the log. In two runs the drain then ended within 18 s, with every key right.

The model tester of the last fixes then gave such sources a damaged joiner that had applied more than their databases. It discarded each snapshot and asked again, 176 times in 19 s. Each checkpoint took a piece of the reserve, which the other program got, so both sources lost all of theirs and refused deletes too. A receiver would have to name the least position that it needs, and there was no time left to test that.

**Test.** `TestAShardWhoseFlushFindsNoSpaceStillGivesASnapshot` is marked as a known bug.
