# Write-back tables against Pebble's memtable

A trade writes five keys on three replicas. The aim was 3 µs of CPU on the head and 1.5 µs on each other member, flushes and compactions included.

## Both ways

- **Memtable** (built in eb3dd04, removed in 0830298): each entry is a Pebble batch with the WAL off, into a 32 MB memtable per shard. The head reads through Pebble, with a 2 GB block cache. It shares the executor, the overlay and the entry format.
- **Tables** (kept): one hash index per shard, outside the Go heap, covers both the unflushed changes and the row cache. A hot key is overwritten in place. A flush sorts each partition's changed keys and ingests one file.

CPU of the whole process per reference trade, over 5 million trades on 16 shards with 10 million keys, in entries of 64:

| | Head | Other member | Bytes to disk |
|---|---|---|---|
| Memtable | 33.3 µs | 13.2 µs | 141 |
| Tables | 3.3 µs | 1.6 µs | 92 |

One run each, on a 32-core AMD EPYC machine that was heavily loaded by other work (load average 75 to 600), so differences under a third mean little. The memtable wrote to a disk and the tables to tmpfs. On the disk, an earlier run of 30 million trades, long enough for compactions, gave the tables' head 3.4 µs and 105 bytes. In it execution took 1.65 µs, applying 0.85, flushing 0.59 and compaction 0.28, loading included. A get from the tables took 0.25 µs.

The tables win on a second count: the head never calls Pebble on its own goroutine, so a stalled disk holds up only the calls that need it.

## What large tables cost

A restart applies the unflushed log again, at no more than the 1.6 µs above. A log of 1 GiB is 4.4 million trades of 246 bytes, so about 7 s of CPU, spread over the shards' goroutines (calculated, not measured). Unflushed changes may fill three fifths of the tables' budget; then entries are refused until a flush ends.

One index for changes and cache was chosen over a table per generation without building the latter: a key costs one probe instead of three, and a flushed generation becomes cache without a copy. The price is garbage. A row that is rewritten after a flush leaves a dead record in the cache, which eviction has to walk past.

## When the data does not fit

| Data and budget | Head | Other member | Bytes to disk |
|---|---|---|---|
| 10 million keys, 1 GiB | 10.8 µs | | 152 |
| 40 million keys (1.3 GB on disk), 128 MiB | 75 µs | 12 µs | 1,160 |

This misses what 150,000 trades/s on 12 cores needs, which is about 80 µs for all three replicas and the network. Here every shard is a head; on a real node, replicas that serve nothing give up most of their cache. Most of the head's time is in Pebble's point reads: filter and index blocks that were evicted, `calloc`, checksums and `pread`. Tried on the larger set, on a disk, one noisy run each:

| Block cache | Files | Head |
|---|---|---|
| 1/8 of the budget | 16 MB and up, columnar | 84 µs |
| 1/4 | the same | 65 µs |
| 3/8 | the same | 53 µs |
| 1/4, 3/8 | 4 MB, one index block | 62, 56 µs |
| 3/16, 3/8 | 2 MB, row blocks, 4 KB index blocks | 74, 64 µs |

I expected small files to help, since a lost filter is cheaper to read again. They did not. Only the size of the block cache mattered. It has a quarter, because each further eighth takes a fifth from the tables and so pushes data that would fit into the slow case. [What followed](cold-data.md) was to read single keys without that cache.

## Mistakes

- Eviction first kept every live row only while half of the cache was garbage, so under pressure it threw out rows that would have fitted. It now keeps them while an eighth is garbage.
- A snapshot copied tables without reading their checksums, so one flipped bit could spread to every replica. The sender now verifies each table.
- The crash test missed a planted non-atomic ingestion in half of its runs. Parked calls split its one large batch of IDs at random, so some runs had no flush of two files. Its history is now the same in every run, and it caught the fault four times out of four.
