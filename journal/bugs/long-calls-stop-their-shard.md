# A long call stopped its shard's other partitions

Area: memory and overload. State: fixed with a limit.

**Found by** the model tester of the clients, for commits. For reads the project's records had it as "what is left unfair".

**How it showed.** Three nodes had 512 MiB and one shard, which took 20 MB/s of saves. One call checked 120 ranges of 300,000 keys.

| The long call | The saves go to | Longest trade of another partition, before | After |
|---|---|---|---|
| A commit | Other partitions | 6.2 s | 26 ms |
| A read | Its partition | Over 10 s, and 296 failed | 28 ms |
| A read, and its partition takes small writes | Other partitions | Over 10 s, and 90 failed | 40 ms |
| One unlimited scan after the other, with no guards | Their partition | 147 ms | 75 ms |

**Cause.** There were two.

1. A long call kept its first fetch through all its slices. That keeps every later generation in memory, so flushes freed nothing and the tables filled.
2. A long read defers its partition's changes. Flushes wait for those, and from 1 MiB on so do all entries. That is short for one page, but a read may have a thousand guards.

**Fix.**

1. A call that has got further drops a fetch that is older than the last flush.
2. A read that is in the way gives its hold up between two guards and starts again. The remembered digests spare it the guards that still hold. It gives way only beyond the guard where it last did, and [no more once most of its work is done twice](small-guards-restart.md), so it ends.

With that the second row still had 777 ms, and 67 saves failed: the read took its hold again at once, and the shard got only 1 MiB further with each guard. So no hold begins for 50 ms after entries have waited.

**Not chosen.** Ending a page early: a program that scans a small range may not follow `next`. Deferring more: deferred changes enter the tables all at once, and can take a hundred times their size there.

**Cost.** The read of the second row took 24 s instead of 16. A read that gives way sees a later state, so a guard that held when it began may be reported as failed.

**What is left.** The shard can still wait for one guard and one page. A call that only passes deleted rows keeps its fetch meanwhile.

**Tests.** `TestALongCallKeepsNoFlushedChangesInMemory`, `TestAReadOfManyGuardsGivesWayToEntries`, `TestAReadOfManyGuardsGivesWayToAFlush`, `TestAReadThatGivesWayInVainEnds` and `TestAScanThatWaitsLetsTheEntriesThatWereHeldUpGoFirst`.
