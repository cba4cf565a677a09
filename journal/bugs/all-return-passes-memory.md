# Small nodes passed their budget when all returned at once

Area: memory and overload. State: fixed.

**Found by** the model tester of the memory fixes.

**How it showed.** Three nodes of 128 MiB had 100 shards and 300 callers with values of 399 kB. After a pause and a kill of all, 7 of 9 runs reached 130 to 134 MiB. Three more runs reached 133 to 136. With no fault the peak was 121.

**Cause.** No one holder ran away: the parts added up to more than the budget. Heap profiles, and the runtime's figures every 10 ms, gave these for a node at 133 MiB. Its live heap was at the heap's limit even with no fault.

| Part | MiB |
|---|---|
| The program's file | 30 |
| The tables, less what Pebble had allocated and never touched | 19 |
| Open databases, on the heap | 24 |
| Other lasting objects, stacks and the runtime's own | 28 |
| Gaps between small objects | 9, against 3 on a first start |
| Frames, reads of the log, links' queues, and garbage | 23 |

1. A database takes about 310 KiB with its goroutines, not 256. Of the 31 MiB for 100, the tables and the ledger paid 16.5.
2. A frame of 399 kB had a buffer of 512 KiB, and was counted as 399 kB.
3. What lasts was allocated among the garbage of a restart, and kept its pages.

**Fix.**

1. A database counts as 320 KiB. The tables give up to half of their size, and the ledger up to three of its four shared floors. The followers' backlog shrinks with those. The cache of filters and indexes pays the rest, with up to half of its size. So that smaller tables do not flush at each shard's first change, flushes start later when there are many shards.
2. Buffers come in four sizes for each doubling.
3. The heap is collected at 25% of garbage while the databases open.

| The finder's faults, with cgo; each row adds to those above | Highest of each run, MiB |
|---|---|
| Unchanged | 133 |
| Half of the tables, the buffers, a backlog of one floor | 130 |
| Collections at the start | 124, 129 |
| Three shared floors | 118, 120 |

The later rows also have the changes for [small writes](small-writes-behind-their-shard.md).

**Tried in vain.** Tables of a third of their size gave 123 and 124 MiB. But a shard's first changes take 48 to 64 KiB, so 100 shards all but filled them, and flushes of next to nothing held up the others.

**Wrong guess.** The batches that a repair's source serves. They stood out in no profile, and still have no account. Pebble's log, which is switched off, takes half of a database's memory, and no option avoids that.

**Cost.** A node of 128 MiB with 100 replicas has 16.5 MiB of tables instead of 22, and admits about three saves of 400 kB at once instead of five. The finder's load made no fewer saves, but small trades fell from 32,000 to 28,000 a second, in one run each. Other nodes have 64 KiB less of tables for each replica.

With 300 MB of rows that are being read meanwhile, the peak was 123 MiB. No run filled the cache of filters and indexes. The heap's limit is still soft.

**Tests.** `TestNodesOfManyShardsThatAllReturnUnderLoadFitTheLeastBudget` now has the finder's faults, and no mark. The old program failed it in two runs of two. Also `TestTheLeastBudgetPaysForAHundredDatabases`, `TestABufferIsAtMostAQuarterLargerThanWasAsked` and `TestOneSmallWriteToEachOfManyShardsCostsNoFlushAndNoWait`.
