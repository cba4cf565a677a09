# On a filled disk, deleting everything freed nothing

Area: disk space. State: fixed.

**Found by** the model tester of the core.

**How it showed.** Three nodes took 420 MB in values of 2 kB, and four small flushes. Another program filled their disks, and every key was deleted. Writes were still refused after 130 s. Release 0.4.0 does the same.

**Cause.** Pebble takes its own merge of level 0 before an ordered compaction. That one has only the oldest layers, lacks the tombstones, finds no space and is picked again. `gate.due` lets it run while space is being reclaimed, and the order waits behind it.

Pebble avoids the tables of a failed merge for 30 s, but never those of level 0.

The fixer found a second cause. On a full disk each delete is flushed within 2 s and adds a layer. At 40 layers flushes waited for the merge, so the delete that would have made it fit never arrived. With the first fix alone, 90 single deletes before the large ones left all three nodes full.

**Fix.** After a merge that found no space, Pebble's own merges are suspended for the next ordered one. Pebble has that option only at `Open`, so the gate sets it by reflection, under Pebble's lock. The other ways were to order every merge ourselves, or to reopen the database, and neither is small.

While the disk is full and the last merge found no space, level 0 takes further layers, each after 250 ms more than the last. So its depth grows with the root of the time.

In the finder's script writes resumed within 10 s, and within 20 s after the 90 single deletes.

**Cost.** An upgrade of Pebble must keep two private fields, or the tests below panic. Reads get slower while level 0 is deeper than 40.

**Tests.** `TestDeletesFreeSpaceBehindAMergeThatDoesNotFit` and `TestALevel0ThatNoMergeFitsStillTakesDeletes`. Three tries with the fault switches' small disk did not show it: either the deletes freed their space, or they were refused because the reserve was gone, which is another state. The finder used a tmpfs for each node.
