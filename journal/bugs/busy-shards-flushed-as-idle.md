# Busy shards were all flushed at once, every 40 s

Area: storage. State: fixed.

**Found by** a model that counted why drafts were cut.

**How it showed.** On a node whose 15 shards each flushed every 4 s, all 15 flushed once more every 40 s. Each of those flushes cut half a draft off, which the disk had to discard.

**Cause.** The flush that bounds how long an entry stays out of the database timed itself from the last tick that found nothing unflushed. A busy shard has no such tick.

**Fix.** The end of any flush starts that time anew.

**Test.** `TestTheWaitForAnIdleFlushCountsFromTheLastFlush`, which fails without the fix.
