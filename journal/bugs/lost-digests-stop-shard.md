# A read that kept losing its digests still stopped its shard

Area: reads and expiry. State: open.

**Found by** the model tester of the clients, who tried to break [the fix for small guards](small-guards-restart.md).

**How it showed.** A read had 120 overlapping guards of 300,000 keys, and each of its partition's saves also deleted a missing key in them. Another partition's trades waited for 2.1 s, the chain went through over 30 epochs in a minute, and the read was not answered.

**Cause.** A delete makes a digest stale even if it changes nothing. The read then had to sum all earlier guards again, and so that it would end, it no longer gave way.

**Fix.** A read that the shard has waited for through about 500,000 keys begins no further guard, and is turned away as retryable. The finder's script now gives 0.25 s for the longest trade, in one epoch.

**Still open:** that read is still not answered while the load lasts.

| Option | Why not |
|---|---|
| Keep a digest through a delete of a missing key | Only a read of the disk for each delete shows that. A key that is put and deleted again would still do it |
| A filter of its keys in each digest | 45 MB for this read |
| Check the guards at different times | A key may come and go in between, so no one state would have passed them all |
| Read from a pinned state, with no hold | Tables in memory keep only a key's newest value, so that is a new design of the store |

**Test.** `TestAReadThatLosesItsDigestsDoesNotStopItsShard` failed before: the shard waited for 1,168 slices. `TestAReadThatLosesItsDigestsIsAnswered` is marked as a known bug.
