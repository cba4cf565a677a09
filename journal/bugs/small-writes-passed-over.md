# Small writes waited behind large ones of many other shards

Area: memory and overload. State: fixed with a limit.

**Found by** the model tester of the promises.

**How it showed.** With no fault, writes of 16 bytes to their own partitions took up to 7 to 12 s beside 200 writers of 399 kB. That was on three nodes of 128 MiB with 96 shards, on a busy machine. Before 3a80cc3 the worst was 2.4 s, and with 24 shards it is 0.9 s.

**Cause.** Once unflushed changes passed seven eighths of the tables, even a shard that had none was refused, and the shards that waited had no order. 3a80cc3 made the tables smaller, so that bound is reached sooner.

**Tried,** by the tester, in two runs each. With no entries turned away the worst was 12 to 15 s, so that is not the cause. With the old size of the tables it was 2.9 to 4.5 s, and without the bound 1.6 to 3.7 s. The bound guards the memory budget, so it stays.

**Fix.** Refused shards stand in a line. A shard may take an entry only if that leaves room for the entries before it, at twice their size. It need not wait for their owners, so no convoy forms. Room is left for a second after an entry was last offered.

My first version left only the entries' own size, and let the one that passed them overshoot the bound. The test still failed, since rows take more than their entry.

**On real processes** it showed once each `fsync` of the nodes was delayed by 25 ms, with `strace`. The large writes then take 9 to 15 s at the median.

| The small writes go to | 27d8da2 | With the fix |
|---|---|---|
| Shards with no large writes: longest | 17.9 s | 0.14 s |
| All shards: p99, in two runs | 14.1 and 9.6 s | 4.6 and 3.8 s |
| All shards: longest | 14.6 and 13.0 s | 11.3 and 9.6 s |

**What is left.** A small write can still wait for seconds if its own shard takes large ones on such a disk. By my reading, entries are applied in order, and each large one waits for its shard's flush, behind those of the others. [That came later](small-writes-behind-their-shard.md).

**Cost.** The large writes of those runs were 8% and about 30% fewer. That includes the other changes for [the returning node](return-passes-memory.md), and the flushes of three times as many small writes.

**Tests.** `TestASmallEntryThatWaitsIsNotPassedOverByLargeOnes`, which chooses the order in which the owners run and measures no time, and `TestRoomIsNotKeptForAnEntryThatIsNoLongerOffered`.
