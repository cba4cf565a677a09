# One second of a full disk stopped a shard for good

Area: disk space. State: fixed.

**Found by** the model tester of libraries' assumptions.

**How it showed.** After a merge had found no space, writes stopped about 15 s later, with 10 GiB free. Status called the shard whole.

**Cause.** Pebble shuns a failed merge's tables for 30 s, and looks again only at an ingestion. At 40 layers the flush waited for the merge. The replica's watch left full tables to the disk's watch, which saw only writes in progress.

**Fix.** A merge that finds no space counts as cancelled, which Pebble retries at once, and the gate pauses with no slot or lock held. An ordered compaction still fails, since Pebble would repeat it for ever. So the gate also makes Pebble look again every 250 ms while level 0 is deep, and the flush looks for room as often. After a failed reclaim a shard can still wait for up to 30 s.

A replica that applies none of its committed entries is stuck, whatever the cause. Full tables only lengthen the time-out, to 15 s.

**Test.** `TestAMergeThatFoundNoSpaceIsTriedAgainWithNoFurtherWrite` and `TestAReplicaWhoseTablesStayFullIsReported`.
