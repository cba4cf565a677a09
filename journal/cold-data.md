# Data far larger than memory

**The target is not met.** With ten times the memory in data, the cluster runs 44,000 to 53,000 trades a second. The aim was 150,000, and twice PostgreSQL. PostgreSQL ran 116,000.

## The measurement

    scripts/bench-case.sh '--nodes 3 --shards 6 --memory 768MiB' trade --realms 7000 --warm-up 10s --duration 14s

That is 7 million players, and about 2.8 GB on each node of 256 MiB, with 12 cores for the servers. The page cache held the files, so this measures processor time and not a disk's reads. The run follows the load at once, and is too short to be a steady state. The machine's speed varied by 1.4 times between runs.

PostgreSQL had the same players and 768 MB of shared buffers in all, and also the page cache. It ran once, with batches of 4,096, at 67 µs a trade. It keeps a player in one row, where the benchmark gives Catena ten keys.

Three profiles put 31 to 48% of the time in Pebble's point reads. Two of them were of the row variant below, and put 24 to 33% in compactions and about 10% in the replicas' own goroutines.

## What was tried

A model of one shard (12 million keys, flushes of 16,000 trades) gave these costs for a trade on one replica, on a busy machine:

| Variant | Writing, µs | Reading, µs |
|---|---|---|
| Columnar blocks, level 0 merged at 6 layers | 18.8 | 37.0 |
| Row blocks | 11.8 | 38.5 |
| Row blocks, small index blocks, 32 calls a reader | 11.6 | 39.6 |
| The same, merged at 12 layers | 7.2 | 45.0 |
| The same at 6 layers, with flushes twice as large | 6.3 | 35.7 |

So I built row blocks, 8 layers and a base level that follows the memory (30339e3). The cluster disagreed with the model. In alternating runs:

| | Trades/s | CPU µs a trade | Disk bytes a trade | Load, s | Warm trades/s |
|---|---|---|---|---|---|
| Before (81d7412) | 44,062; 46,064; 53,361 | 257; 248; 212 | 6,302; 6,178; 5,625 | 83; 83; 76 | 713k; 671k; 938k |
| Rows (30339e3) | 38,703; 33,640; 45,061 | 290; 334; 249 | 6,423; 7,371; 6,738 | 55; 61; 60 | 676k; 682k; 700k |

Loading got faster and trading slower, so ef89fa5 undid those settings. I did not isolate which one lost. My mistake was to trust a model with one reader, in which compactions never fell behind.

Three changes stay, and they have shown no gain in throughput. The run above was not repeated with them. One node of 256 MiB with the same data, run once beside the old code on six busy cores each, did 14,855 trades a second against 14,885. Its longest wait just after the load was 5.1 s against 2.8 s, with level 0 limited to 16 layers, so that limit is 20 again.

- **The last level has no filters, and the files above it are smaller.** A filter is read whole. On one node that led all its shards, filters pushed each other out of the cache: reading them took 19% of the time, and the node ran 4,400 trades a second on a busy machine.
- **A compaction that is behind no longer yields**, since it competed with 32 readers. Pacing does not hold a cold workload back for long: it ends at 8 layers, and the servers' cores were over 90% busy in every cold run.
- **Up to 32 parked calls share a reader**, which opens each layer once.

Left to try: larger flushes, the only change in the model that made both sides cheaper; a deep level 0 on replicas that serve no reads; and storing adjacent small keys as one value.

## Resident memory

Nodes passed `--memory` by up to 18% in the fault scenarios. Those builds use cgo, where Pebble's block cache comes from C's allocator. It keeps a heap for each thread, and a cache of 147 MiB kept 331 MiB resident. The tables were within their budget.

A fixed allowance of 2.5 times was not enough: a cache of 98 MiB then kept 306 MiB. So the node also measures what is resident outside Go's heap, and lowers the heap limit to match. The peak in `overload` is now 963 of 1,024 MiB. `mixed` reached 235 of 256 in 80 s with the allowance alone, and the single cold node above 249 of 256 without cgo, where the old code reached 277. The limit is soft. A node of 128 MiB, with 950 MB of data and 12 threads, reached 136 MiB before this change and was not measured again.

## Large values

At 200,000 calls a second of `bench mix`, 594 saves a second raised the trades' p99 from 7.0 to 15.0 ms. The servers then wrote 860 MB/s to their one disk. Nothing was changed for this.

## Restart

With about 50 million expiring IDs on each node, every shard took writes 3.3 s after all processes were killed. A restart loads no IDs; it replays a log of bounded size. The page cache was warm.
