# Cache misses and threads

After the [rounds](rounds.md), a trade on Kestrel's shape still took 43 to 60 µs of CPU against a target of 25, and its p99 broke while cores idled. I profiled the servers and the load generator with `perf`, kernel included, and traced the kernel's scheduler.

Figures are for three nodes of four Zen 5 cores, 15 shards, 500 realms with lasting saves, and files in memory. The load had four more cores. **The machine's other 16 cores were saturated throughout,** and a trade at 140,000 to 160,000/s cost 52 to 68 µs as the host drifted. So a throwaway switched settings every second, in random order. Such a figure is the median of six to twelve turns, and its p99 is from one trade in 32. Compare only within a row.

## What the machine gives

| Measured in C | Time |
|---|---|
| A line of memory that another core wrote last | About 390 ns, for 13 of 15 pairs of cores |
| One load from 512 MB, on huge pages; on small ones | 390 ns; 740 |
| The same in a batch of 96 plain loads | 26 ns; 51 |
| The same with prefetch instructions | 10 ns; 28 |
| A copy of 52 KB between cold places | 6 to 10 µs |
| The first touch of a huge page | 7.5 ms |

The [floor of 16 µs](rounds.md#the-roofline) is 40 such misses in a row. The kernel also has `sched_vcpu_pack` set, and queued a third of the threads that it woke behind a running one, in a third of the cases while a core of the node idled.

## Threads

In a trace at 140,000 trades/s, a node had 1.6 threads waiting for a core and 0.9 cores idle on average. The three nodes' threads were interrupted 3,900 times a second, and one in ten then waited over 1.4 ms. A loop that is interrupted holds its replica or its stream. The cause was our own [slice of 100 µs](commit-path.md), which dates from when each message woke a thread.

| At 150,000 trades/s, in three runs | p50 and p99, ms | A step's p99, µs |
|---|---|---|
| Slices of 100 µs | 6.4 and 15; 6.9 and 20; 4.8 and 14 | 1,210; 1,090 |
| **`SCHED_BATCH` with slices of 3 ms** | 5.5 and 14; 5.0 and 17; 4.4 and 9.8 | 680; 610 |

It costs no CPU. Both parts are needed: with slices of 100 µs `SCHED_BATCH` left a step's p99 at 1,290, which is why it [gained nothing before](rounds.md#each-change-alone), and long slices alone gave 920. But such a thread waits for a whole slice behind another program. So a node takes this setting only while it gets 45% of its cores' time, and gives it up below 30%.

| Also tried | Against; with it: p50 and p99 ms, µs a trade | Kept |
|---|---|---|
| Help after 50 µs instead of 200 | 4.4, 9.8, 62; 4.1, 8.7, 66. In another run 5.0, 17, 65; 4.9, 14, 63 | No: within the noise |
| With that, loops that block in `epoll_wait` | 4.9, 14, 63; 4.3, 10, 68 | No: more CPU, and a scheduler's thread for each loop, which small nodes cannot afford |
| Slices of 20 ms | 4.1, 8.7, 66; 4.2, 9.7, 63 | No |
| Loops yield between tasks | 4.9, 14, 63; 5.6, 13, 67 | No |
| Two loops spin between rounds, with short slices; with long ones | 4.1, 9.3, 52; 3.1, 6.6, 59. Then 5.0, 17, 65; 4.7, 16, 68 | No: it gained only while cores were spare |
| A period of 500 µs; of 200 | 4.1, 8.7, 66; 4.9, 9.7, 63; 4.1, 11, 66 | No |
| Loops on threads of their own, and all others at niceness 10; at `SCHED_IDLE` | With those as `SCHED_BATCH`: 5.7, 14, 54; 5.3, 14, 55; 5.2, 13, 57 | No |
| The first of those, with each loop pinned to a core | 5.3, 14, 55; 5.9, 16, 57 | No |

## The store

| Change | Its own gain | Kept |
|---|---|---|
| Prefetch instructions in the place of loads | None: touching rows went from 6.9% of the CPU to 6.4 | Yes |
| **No check for nil in a probe** | Touching the index went from 6.2% to 4.8, and touching rows in all from 6.4 to 5.0 | Yes |
| All prefetching, against none at all | 68.7 to 62.4 µs a trade; p99 14.9 to 9.8 ms | Yes |
| New IDs are indexed in batches | Inserts went from 0.7% to 0.3 | Yes |
| Changes are decoded in place | 2.6% to 2.4, which may be chance | Yes |
| A look-up on disk reuses its candidate tables for neighbouring keys | Not timed alone. Finding them was 3.3% | Yes |
| The indexes' segments lie together, on few huge pages (commit 06df9d9) | None: touching them took 1.8 times as long as decoding, before and after | No |
| A step prefetches its replica and its chain | None, at 20,000 trades/s on crowded cores: 76.1 µs both ways | No |

The first row puzzled me until I read the instructions. Before it indexes through a pointer to an array, Go checks that pointer for nil by loading the array's first byte. So each prefetch of a slot waited for a load of its segment's first line. Segments are 16 KiB apart, so those lines all compete for one place in the cache.

What is left is the size of a batch. At 150,000 trades/s an entry has about four trades, and its twenty keys wait for memory three times in a row: for the directory, the slots and the records.

## The client and the generator

A call passes from its caller to a link's writer and then to its reader, and each of them waited for the call's lines one call at a time. Now each asks for a whole batch first. Finished calls return to their callers in bundles of 32 (package `recycle`). The generator's callbacks only append to their worker's list, and the worker fetches the witness's lines for 64 calls together. A get is so checked by its worker, up to a millisecond later than before, as trades always were. The traffic and the checks are the same.

These went in together. With one replica of each shard, so that the servers were not the limit, four cores offered 201,000 trades/s before and 303,000 after: 20 µs a trade against 13. Both figures are at saturation, where the generator's own delays gave a p99 of 259 ms. Prefetching the callbacks came later and was not timed; waiting for them was 6% of that profile.

## Against the reference

Commit 2ca34e6 and this build ran one after the other, each with its own generator, for 10 s at each rate. This build also writes saves once.

| Trades/s | Reference: p99 ms; µs a trade; cores of load | This build |
|---|---|---|
| 120,000 | 8.6; 74; 3.0 | 6.8; 63; 2.3 |
| 150,000 | 14; 60; 3.3 | 10.8; 57; 2.6 |
| 180,000 | 62; 54; 3.6 | 26; 56; 2.9 |

**The target of 2.5 times the reference's rate is missed, and no higher rate was shown to hold.** Near the limit a trade costs what it did there.

## The roofline

| µs a trade, at 150,000/s | Estimated floor | Profiled | What the time is |
|---|---|---|---|
| Apply; execute; read | 7.0 | 8.6; 5.1; 2.1 | Over a quarter is waiting for slots and records |
| Sockets | 1.4 | 10.6 | Mostly the cost of each packet. Copies are a fifth |
| Threads | in the above | 4.6 | Go's scheduler, the clock and the bell. Collecting garbage is 0.1 |
| Chain and replica code | 2.0 | 5.4 | No function above 0.5 |
| The log; its drafts | 5.4 with the next two rows | 3.5; 3.4 | A checksum and two copies of each save |
| Collection | | 11.0 | Two thirds are look-ups of whether a save is alive |
| Flushes; logins; the rest | | 2.9; 1.9; 1.9 | |
| **All** | **16** | **61** | |

Twelve cores give each of 300,000 trades/s 40 µs. No row is above a fifth of the whole, and no change to one would raise the rate by a quarter.

- **Larger batches do not close the gap.** Offered 200,000/s, nodes wrote a quarter as many packets to each other for a trade, and a trade still took 59 µs.
- **Saves** cost more than their bytes suggest. Without any, a trade took 45 µs instead of 52, while collection went on.
- **The host.** The same profile on calm cores was not taken. An earlier build took 43 µs at this rate on another day, with 300 realms.
- **Many clients** are bound by packets on both sides. With 30 clients at 10,000 trades/s a trade took 315 µs, where the target is 130. Each of its three answers is a packet of its own, at 15 µs. At 100,000/s the generator's four cores were full, a third of them in the kernel. They were also full at 83,000 trades/s from 1,000 blocking clients, with the servers at 5 cores of 12.
- **Not tried:** one confirmation for all chains between two nodes, since they already share a packet and all of the chain's code is 5 µs; and sending payloads without a copy, which is 0.5. Profile-guided builds had gained 1%, and I did not try them again.

## Small players, ten times the memory

**150,000 trades/s still does not hold.** After 10 s at 100,000 its p99 was 57 ms, and 17 without the long slices; the step at 100,000 had 15 and 55. Those are single runs of 8 s, at 69 µs a trade and over 10 of the 12 cores. Straight after the load, that rate is an overload for 10 s, while the load's merges go on: about 160,000 calls failed and the longest wait was 5.4 s, in both of two runs. Without the long slices 194,000 failed. I did not run an earlier build that way.

## The stalls of 580 and 800 ms

One came back: waits of up to 957 ms for 4 s, at 160,000 trades/s, for reads as for writes. In that run the host withheld about 1 s from each core, against 0.2 s or less in the runs before it. In a later run a probe saw it withhold 10 to 30% of all 16 cores at once, for seconds, while the kernel never stalled to compact memory. Nodes that need three quarters of their cores fall behind under that, and the queue is the stall. **That is the likely cause, and not a proven one:** the probe was not running during the stall itself.
