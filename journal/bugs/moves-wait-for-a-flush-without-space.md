# Shards could not move off disks that another program kept full

Area: disk space. State: fixed with a limit.

**Found by** the model tester of the operator's tools, as a lead.

**How it showed.** Another program took every free byte of all three nodes' disks, until their flushes waited for space. Three nodes were added, as status advised. After 90 s of a drain, all four copies were at 0 B. The tester once saw such copies hold up a healthy shard's repair; one more run did not repeat that.

**Cause.** A snapshot first waited for a flush of all that was applied, and that flush waited for space.

**A first attempt was undone.** Once a flush had found no space for 5 s, it made the snapshot of the database as it was, and the joiner fetched the rest from the log. In two runs the drain then ended within 18 s, with every key right.

The model tester of the last fixes then gave such sources a damaged joiner that had applied more than their databases. It discarded each snapshot and asked again, 176 times in 19 s. Each checkpoint took a piece of the reserve, which the other program got, so both sources lost all of theirs and refused deletes too.

**A second attempt, which was not kept.** The receiver named the least position that it could use, and a source went without its flush only if its database had reached that. Such a checkpoint also had to leave 10 of the reserve's 32 pieces, two more than deletes need. The damaged joiner then cost its sources nothing, and two shards moved off in 15 s with every key right.

With 16 shards, the default, it did harm. Each checkpoint took one or two pieces for a few kilobytes, and the other program got the rest. Meanwhile Pebble's own logs and the checkpoints of a comparison took pieces too, and those stop at no limit.

| 16 shards, all with deletes, for 70 s | Copies made | Pieces left on the three sources | Deletes refused |
|---|---|---|---|
| Without the change | 0 of 48 | 14, 14, 15 | 0 of 290 |
| With it | 9 of 48 | 3, 9, 3 | 251 of 291 |

A second run refused 58 of 77. So the moves still stopped, and the deletes with them.

**Fix.** The receiver names its least position, as in the second attempt. A full disk makes the checkpoint in memory, and keeps its tables from being removed instead of linking them. Other disks still use links, since a manifest can have 4 MiB.

That alone moved every shard, and still used the reserve up. I guessed at the log and the marks of erasure. But 45 of 48 pieces went to Pebble's disabled log, to which it writes a few bytes when a database closes. That write is now dropped.

| 48 shards with deletes, from 16 pieces on each source; single runs | Shards moved | Pieces left | Deletes refused |
|---|---|---|---|
| Checkpoints in memory | 48 | 0, 0, 0 | From the 20th shard on |
| And an empty log | 48 | 15, 14, 14 | None |

**Left.** A damaged joiner that has applied more than its sources' databases have still waits for their flushes. The runs used the simulated disk, not a real file system.

**Tests.** `TestShardsLeaveDisksThatAnotherProgramKeepsFull`, `TestAShardWhoseFlushFindsNoSpaceStillGivesASnapshot`, and those in `disk/image_test.go`.
