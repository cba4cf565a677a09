# Data far larger than memory

With ten times the memory in data, the cluster ran 44,000 to 68,000 trades a second, and PostgreSQL 116,000. The aim was 150,000, and twice PostgreSQL. The [performance page](../docs/performance.md#data-ten-times-the-memory) has where it stands now.

Unless a line says otherwise, a run is

    scripts/measure.sh '--nodes 3 --shards 6 --memory 768MiB' 'trade --realms 7000 --warm-up 10s --duration 20s'

That is 7 million players, and about 2.8 GB on each node of 256 MiB. The page cache held the files, so this measures processor time and not a disk's reads.

## First attempt: Pebble's settings

A model of one shard (12 million keys, flushes of 16,000 trades) gave these costs for a trade on one replica:

| Variant | Writing, µs | Reading, µs |
|---|---|---|
| Columnar blocks, level 0 merged at 6 layers | 18.8 | 37.0 |
| Row blocks | 11.8 | 38.5 |
| Row blocks, small index blocks, 32 calls a reader | 11.6 | 39.6 |
| The same, merged at 12 layers | 7.2 | 45.0 |
| The same at 6 layers, with flushes twice as large | 6.3 | 35.7 |

So I built row blocks, 8 layers and a base level that follows the memory (30339e3). The cluster disagreed: 34,000 to 45,000 trades a second against 44,000 to 53,000, in alternating runs, and ef89fa5 undid it. I had trusted a model with one reader, in which compactions never fell behind.

The table had the answer all the same. No setting moved the cost of reading, and each one that made writing cheaper made reading dearer.

## Second attempt: a read that does not use Pebble's iterator

A profile put 15 µs on each cold key, where the `pread` of its block takes 2. Pebble's source shows why:

- `SeekPrefixGE` seeks in **every** layer, and so reads a block of the last level even when level 0 has the key. `DB.Get` stops early, but builds an iterator for each layer.
- Every block goes into the block cache, at the price of an allocation and an eviction. Rows are cached above Pebble, so such a block is seldom wanted again, and it pushes out the filters and indexes that are.
- Each layer costs a cache look-up for its filter, and a hash of the key.

I weighed four ways out. The figures for the first three are estimates from the profile; I did not build them.

| Way | CPU a trade, from 89 µs | Why not |
|---|---|---|
| Only tune further | About 50 | The reads stay |
| Pack rows into pages, keep the pages in Pebble, and merge them ourselves | About 32 | One LSM tree inside another, and each page still passes through the iterator |
| A storage engine of our own | About 24 | The manifest, recovery, checkpoints and compaction would all be new code, under a store whose point is trust |
| **Pebble writes, and we read its tables** | Measured: 33 to 39 | |

The last is package `lookup`. It lists the live tables through Pebble's API, keeps their filters and indexes, stops at the newest layer that has the key, and reads that block into a buffer with Pebble's own block decoder and checksum. Anything unusual is passed to the iterator, so it cannot misjudge damage, and a property test compares it with a map while compactions run.

Single runs on 6 cores of a newer processor, with the data in memory, while other work ran on the machine:

| Step | Trades/s | CPU µs a trade | Disk bytes a trade |
|---|---|---|---|
| Before | 65,000 | 89 | 5,700 |
| A base level of 32 MB instead of 256 | 68,000 | 85 | 4,700 |
| And row blocks | 67,000 | 85 | 5,100 |
| `lookup`, 12 layers, a base level of 64 MB | 166,000 | 35 | 2,600 |
| A cheaper filter, and unread rows evicted first; over 60 s | 148,000 and 156,000 | 39 and 37 | 3,100 |
| Rows cached only on their second miss; over 40 s | 176,000 | 33 | 3,000 |
| PostgreSQL, trades merged in the client | 134,000 | 44 | |

The fourth row flatters: in 30 s the lower levels have not yet had to move. Short runs of an LSM tree always do.

**The filter.** With Pebble's Bloom filter, a tenth of all time went to waiting for one filter after another. Ours has all of a key's bits in one word, so the layers' loads overlap, and that share fell to 3%. It takes 12 bits a key instead of 10.

**The row cache** hit only 30% of the keys: 2.8 look-ups a trade, of four. Receipts, which nobody reads, took over half of it, and every miss pushed out a row. A flushed generation now goes to the old end of the queue when memory is short, and a missed row is kept only if it was missed lately before. That gave about 2.3 look-ups.

**When to merge level 0.** Layers are now nearly free for single keys, still dear for scans, and free on a replica that serves nothing. So the reads are charged for the layers that they cross, and the merge runs when that sum reaches its own cost, or at 24 layers. I expected deep followers to cut compaction by a fifth. On 12 cores, one run of 40 s each:

| Deepest level 0; ratio between levels | Trades/s | Disk bytes a trade |
|---|---|---|
| 24; 6 (kept) | 163,000 | 3,100 |
| 12; 6 | 167,000 | 3,200 |
| 16; 6, with blocks of 2 KiB | 169,000 | 3,200 |
| 16; 10 | 176,000 | 3,800 |
| 16; 10, with twice the base level and a longer memory for misses | 129,000 | 4,600 |

The first four are within the noise, so I kept the one that writes least. The rule's real use is that scans still get a shallow level 0.

Two mistakes cost a run each. Deeper layers have more filters, which crowded the indexes out of memory and doubled the reads; indexes are now kept with their common prefixes left out. And Pebble fills a block to 90% before it ends it, so a counter stored just before a 75 kB saved game shared that game's block. The benchmark keeps saves apart and would never have shown it.

## What stands in the way

With shards of 4 GB the profile is flat, and its largest part is compaction: Pebble's merge costs the same for a counter of 20 bytes as for a row of 200, on all three replicas. PostgreSQL stores a player as one row, where this workload has ten keys. Twice its CPU efficiency would take packed rows, which is the third way above, or replicas that copy the head's compactions instead of repeating them.

Large values are rewritten by every compaction. Pebble can keep them in files of their own, but only with columnar tables, which `lookup` does not read.

## Resident memory

Nodes passed `--memory` by up to 18% in the fault scenarios. Those builds use cgo, where Pebble's block cache comes from C's allocator. It keeps a heap for each thread, and a cache of 147 MiB kept 331 MiB resident. A fixed allowance of 2.5 times was not enough: a cache of 98 MiB then kept 306 MiB. So the node measures what is resident outside Go's heap, and lowers the heap limit to match.

That cache now serves only scans, and has a quarter of its former size. `mix` on data that fits in memory did not notice: 16.3 µs a trade against 16.2.

## The head's overlay

At the peak on warm data, 9 to 15% of the servers' time went to one load: the slot of a key among the uncommitted changes. With thousands of trades in flight that table is larger than the processor's cache. Its slots are now touched ahead with the rows', which took execution from 32% of the profile to 26%.

## Restart

A restart loads no IDs; it replays a log of bounded size.
