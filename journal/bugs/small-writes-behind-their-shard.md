# Small writes waited behind large ones of their own shard

Area: memory and overload. State: fixed with a limit.

**Found by** the model fixer of [small writes that were passed over](small-writes-passed-over.md), as what that fix left.

**How it showed.** Three nodes of 128 MiB had 96 shards, and `strace` delayed each of their syncs by 25 ms. Beside 200 writers of 399 kB, writes of 16 bytes took up to 25 s.

**Cause.** A chain commits in order, so a small write waits while a large one of its shard is under way. Those were under way for far too long, in three queues.

1. A head that had applied nothing for half a second passed the overdraft on, as if its chain had stopped. With a slow disk every head does so. The nodes admitted large writes about as fast as they finished them, and each had 19 under way, with memory for 5.
2. Followers took the entries that they had turned away in no order, and new ones passed them.
3. A shard that could apply nothing until it had flushed waited behind up to 90 other flushes, most of one small write. One such write was already more than a shard's part of the tables.

**Fix.**

1. While stuck heads go on by themselves, the chains are slow and not stopped, and a head keeps the overdraft for up to 10 s. The large writes wait in their connections, where they hold up no small one.
2. Room in the backlog goes to entries in the order in which they were turned away.
3. A flush's claim to a slot is its shard's unflushed bytes times its wait. A flush that entries, a snapshot, a checksum or the log wait for counts as having all the tables. A shard's part is at least two generations of one small write.

| Single runs of 25 s | Small writes: p99, s | Longest, s | Large writes a second |
|---|---|---|---|
| Unchanged, twice | 16.6, 15.1 | 25.1, 23.9 | 9 |
| With tables of a third of their size, and the second change | 14.3 | 20.9 | 9 |
| The first too | 19.7 | 25.9 | 5 |
| Flushes by size and wait alone too | 30.0 | 40.8 | 7 |
| All, with tables of half their size | 3.2 | 10.4 | 12 |
| And [fewer shared floors](all-return-passes-memory.md) | 1.8 | 3.9 | 12 |

**What is left.** A small write still waits until the large one before it is applied, which takes a few flushes of other shards. The longest wait was 4 to 5 s in three runs with 25 ms a sync, 6 s with 60 ms, and 15 s with 150 ms. That was [mended later](small-writes-pass-a-large-entry.md).

**Not built.** Letting small entries pass a large one that is committed and not applied. The head's window, the followers' room and the marks would all need a second measure, and an entry that is turned away would still be in the way.

**Cost.** If one chain stops while others are slow, large writes that need the overdraft can wait 10 s for it, instead of half a second.

**Tests.** `TestChainsThatAreOnlySlowGetNoFurtherLargeWrites`, `TestRoomInTheBacklogGoesToTheEntryThatWasTurnedAwayFirst`, `TestAFlushSlotGoesFirstToAShardThatWaitsAndThenToTheLargest` and `TestAFlushThatIsCalledOffLosesNoSlot`.
