# The pace of a crowd, and its bursts

## The problem

A crowd's score is set by its p99. At 5e98a972, 70,000, 77,000 and 84,000 trades/s had a p99 of 12, 24 and 10 ms, while a fifth of the nodes' CPU was idle. So something came in bursts. [Datagrams](datagrams.md) also hid the clients from the rule for the period, which went by streams. And each shard's reads still began their own exchange with both other members.

## The method

A throwaway had each process write a timeline: every call, every late send of the load, every round, and every task over 0.5 ms. `perf` sampled each core once a millisecond, on the same clock. Settings were drawn anew every 200 ms and fitted as in [parking](parking.md#the-method), so percentages are differences of logarithms, with their standard errors, and tell of usual turns. Calls of a loader that was itself late are left out of the fits. The commit "Keep the switches of the trials on a crowd's pace" has the code.

**Nine** is `scripts/crowd.py`. **Five** is the same with five nodes, 834 clients and six loaders. Both ran on a virtual AMD EPYC whose other cores were building and testing. One build's CPU for a trade moved by a quarter from run to run, so compare only within a row. Each row is one cluster.

## Confirmations: not built

I first took confirmations out altogether, which is unsafe, and bounds what any sharing of them can gain.

| Without any, in percent | CPU | Writes to peers | Steps | Trades' p99 |
|---|---|---|---|---|
| Five, 54,000/s on streams | 0 ± 1 | 0 | +12 | −10 ± 12 |
| Five, 66,000/s with datagrams | −2.1 ± 0.7 | −1 | +4 | −19 ± 7 |
| The same, and the tail answers | −2.1 ± 1.4 | +3 | +5 | −12 ± 6 |
| Nine, 119,000/s | −0.7 ± 1.1 | −13 | +1 | −3 ± 4 |

A busy node writes to nearly each peer in each round anyway, and nearly each replica steps anyway. So confirmations ride with other messages already. A common one would gain a part of 1 or 2%, and need a new message in the proof of linearizability. Gets' median falls to two fifths without confirmations, but only a lease could give that.

## What the slowest calls waited for

| Cause | How it showed | What was done |
|---|---|---|
| New blocks for drafts | 934 tasks lasted over 3 ms in 18 s, and had no core for 92% of that. The kernel had given it to one `fallocate`, which zeroes pages in memory for 4 to 29 ms | Blocks come in brief steps. That took a third off the time in long tasks, and 9 ± 6% off the p99 |
| A loader | One at a time fell 30 to 110 ms behind and stayed so for up to 2 s, beside calm nodes | The client's shared readers were mended |
| Clients' checks after any stall | Once answers took 20 ms, the whole crowd checked for losses, and its calls took the streams. Writes to those went from 1.2 to 7.9% of the node's cores, for 300 ms | A sound path is checked later |
| Garbage collections | Marking takes 75 ms of CPU for 300,000 objects, most of which belong to connections. One collection made about 15,000 calls slow at 74,000/s, mostly through those checks | With later checks the usual one made 800 slow at 70,000/s. They are also half as frequent |
| The busiest node | Of nine, it used 1.79 cores where the mean was 1.52. It was the tail of busy shards, and so sent the most answers | Its rounds lengthen |
| The host | For a second, all of one node's work took a third longer. I take that for a neighbour on its cores' other threads | Nothing |

Flushes and the collector of packs did no harm. They yield every 16 KiB, and seldom kept a core for 3 ms.

## What went in

**The period follows the load.** A busy node's is 600 µs, and rises to 1.4 ms as its use of its cores goes from 75 to 95%. That needs 24 to 48 calls in progress, and one whose caller waits counts for a sixteenth. So only the nodes that need it pay with latency, and a call seldom passes more than one of those.

| A fixed period, against this rule: Nine, 119,000/s | CPU, ±2 | p50, ±2 | p99, ±7 |
|---|---|---|---|
| 600 µs | +4 | −12 | −5 |
| 1 ms | −3 | +17 | +15 |
| 1.4 ms | −10 | +40 | +28 |

A long period for all would so have cost more than it gains. My first rule rose from 70%, and let the streams ask for 1 ms below 1.4 cores. On Five at 72,000/s a fixed 600 µs beat that by 25 ± 7% of the p99, for 7% more CPU.

| The old rule and the new one in turns on Five, thousands of trades that ended each second | By streams | By the load |
|---|---|---|
| Two players in one realm | 431 ± 10 | 412 ± 8 |
| 32 clients at their peak | 335 ± 6 | 344 ± 9 |
| 1,000 callers who wait | 606 ± 6 | 605 ± 9 |
| 400 calls in progress | 229 ± 4 | 220 ± 4 |

A lone call has no clock under either rule.

**A small heap may have a third of the budget in garbage,** where it had a sixth. The bound of 1 GiB stays, and so does the heap's limit. A node of 3 GiB makes 10 to 14 MB/s of it, and now has room for 900 MB where it had 550. The gain in the p99 was not timed.

## Tried, and not kept

| Idea | Result, in percent |
|---|---|
| Reads are answered, and entries applied, only after the round's writes to peers | p50 −2 ± 2 and −4 ± 4, for a tenth more steps and 1.5 of CPU |
| No second look at the sockets | CPU −2 to −4, p50 +12 to +14. A longer period trades at the same rate |
| The spare loop leaves as soon as a seated one moves | p99 +5, −6, +1, +17 and +5, each ±3 to ±11 |
| The tables' new pages are touched by a thread of the policy `SCHED_IDLE` | Nothing |
| The Go heap on huge pages | Loops' time in Go fell by 3 against their time in the kernel, which is 1.5 of the CPU. Collapsing the pages stalled the nodes |
| A profile-guided build | The same 1.5, for 4 minutes of CPU in each first build |

With one of the five nodes made to collect in each turn of 400 ms:

| At 70,000/s | p99, ±7 |
|---|---|
| Background work sleeps while the loops get no rest | −5 |
| Seated loops interrupt other threads as they wake | −6 |
| All threads have slices of 30 ms | +19 |
| A seated loop yields its core between tasks, each millisecond | +17, although long tasks fall by two fifths |
| A loop unpins itself to let goroutines run | −1 |

## Wrong guesses

- Go's trace showed the loops waiting for a second thread for a third of each collection, so I blamed that hand-over. The collection was only what set off the clients' checks.
- Two trials showed a median of 10 ms under every setting. My switch had changed the threads' policy before the node looked at it, and so the node took no seats. Without them this kernel kept three loops on one core while the other idled.
- I expected a longer period to win at the target's rate, as it had in the prototype. By then the nodes had CPU to spare.
