# Data far larger than memory

With ten times the memory in data, the cluster ran 44,000 to 68,000 trades a second, and PostgreSQL 116,000. The aim was 150,000, and twice PostgreSQL. [Later runs](unrepeated-runs.md#data-ten-times-the-memory) say where it ended.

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

## What stood in the way of the peak

With shards of 4 GB the profile is flat, and its largest part is compaction: Pebble's merge costs the same for a counter of 20 bytes as for a row of 200, on all three replicas. PostgreSQL stores a player as one row, where this workload has ten keys. Twice its CPU efficiency would take packed rows, which is the third way above, or replicas that copy the head's compactions instead of repeating them.

Large values are rewritten by every compaction. Pebble can keep them in files of their own, but only with columnar tables, which `lookup` does not read.

## Third attempt: the p99

The peak passed 150,000 trades a second, but only 60,000 kept a p99 of 10 ms. These runs had 12 cores for the servers and the files in memory. For most of them other work saturated the machine, so the first findings rest on counts and on Go's execution traces.

| Cause | How it showed | Change | Result |
|---|---|---|---|
| The filters' memory went to whoever asked first: deep levels, and the survey for dead data, which also reads replicas that serve nothing. New layers of level 0 then had no filter | 28 of 32 MB were filters, and one node made nine reads a trade for 4 s | Deep filters make way for shallow ones and for indexes. A survey keeps nothing, and on a busy database first takes a rough sample. Neighbouring keys share a block's read | 3.57, 4.25 and 3.44 reads a trade before; 2.40, 2.40 and 2.48 after |
| Each parked call allocated about 1 KB | 11 collections a second in a backlog, and 170 of 1,140 MB allocated | Fetches are used again | Parking allocates 50 to 65 MB in the same 4 s. It was not timed alone |
| `runtime.Gosched` gives way to little. The thread takes the same merge back before it polls the network or steals work. Two merges, a flush and the collector can so hold all four threads | From the scheduler's order of queues. Calm traces showed no background step near 10 ms | `giveWay` naps for 50 µs if no thread is idle | Below |

The first two together, at 120,000 trades a second on a machine that was calming down: p99 27 ms against 40, and 61 µs a trade against 65, in one pair.

**Ways to give way.** One cluster, with the way switched between steps of 6 to 8 s. The figures are p99s in ms. The first step after the load is left out: it had 19 ms at 120,000 with `Gosched`, and 76 ms at 150,000 with naps.

| Way | 120,000/s | 150,000/s |
|---|---|---|
| `Gosched` | 10.8, 12.2, 12.2, 11.7 | 47.9 |
| A nap, but none when a database lags or memory is short (kept) | Not run | 7.9, 17.7, 14.1, 24.6 |
| A nap always | 5.1, 6.0, 6.1, 7.2 | 11.2, 12.9, 10.4 |
| Up to four naps, always | One run at 100,000/s on the saturated machine: 115 ms, and the whole run took far longer | |

Napping always is better in the steady state. I did not keep it, because runs with it took longer in all, load included (91 s against 72, on the saturated machine), and I had no calm run left to check its peak. It is the next thing to try.

The kept way against `Gosched`, in alternating runs of fresh clusters:

| Case | `Gosched` | Naps |
|---|---|---|
| Cold, 150,000/s: p99, ms | 16.8, 16.9, 122.9 | 6.9, 18.8, 1140.1 |
| The same: worst 10 s | 20.1, 19.1, 139.3 | 7.4, 23.7, 1140.1 |
| In memory, 6 s: peak, trades/s | 1,106,000, 841,000, 835,000 | 1,079,000, 899,000, 836,000 |
| `kestrel --realms 300`, 100,000/s for 8 s: p99, ms | 3.8, 3.3, 3.6 | 3.8, 3.6 |
| The same: CPU µs a trade | 83, 81, 83 | 84, 83 |

Only the first cold pair had a calm machine throughout. Other work came back during the second, and the load average was 37 and 44 in the third, where the run with naps fell to 142,000/s and 148,000 calls failed. So 150,000 is within reach, but not shown to hold.

Naps wake threads more often. At 120,000/s, napping always cost a tenth more CPU.

**What stands in the way.** At 150,000/s the servers use 8.6 of 12 cores, so a burst of merges leaves little room. That run had a p99 of 8.3 ms, and 10.9 in its worst 10 s, while it was profiled:

| Part | Share of CPU, % |
|---|---|
| Look-ups, of which reading blocks is 12 | 27 |
| Merges | 23 |
| Applying | 13 |
| Flushes | 10 |
| Executing and parking | 8 |
| Reading connections and passing entries on | 6 |
| Eviction | 3 |

- A follower starts to merge at 24 layers, and lags at 28. From then on no merge on the node gives way. That happened every few seconds at 150,000/s, and throughout the first seconds after the load.
- The heap is collected three or four times a second. Marking takes 6 to 10 ms and one of the four threads.

**Wrong guesses.** I expected long steps in sorts, or in the opening of new tables. On a calm machine few steps passed 2 ms, and none of these passed 5. I also expected the gate's weighing of large values to be dead now that they lie in packs. But the IDs of one millisecond are one value, which only the size of a flush bounds, so it stays.

## Resident memory

Nodes passed `--memory` by up to 18% in the fault scenarios. Those builds use cgo, where Pebble's block cache comes from C's allocator. It keeps a heap for each thread, and a cache of 147 MiB kept 331 MiB resident. A fixed allowance of 2.5 times was not enough: a cache of 98 MiB then kept 306 MiB. So the node measures what is resident outside Go's heap, and lowers the heap limit to match.

That cache now serves only scans, and has a quarter of its former size. `mix` on data that fits in memory did not notice: 16.3 µs a trade against 16.2.

## The head's overlay

At the peak on warm data, 9 to 15% of the servers' time went to one load: the slot of a key among the uncommitted changes. With thousands of trades in flight that table is larger than the processor's cache. Its slots are now touched ahead with the rows', which took execution from 32% of the profile to 26%.

## Restart

A restart loads no IDs; it replays a log of bounded size.

Scans later left Pebble's iterator too: see [the store's CPU](store-cpu.md).
