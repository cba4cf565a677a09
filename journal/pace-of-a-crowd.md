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
| Garbage collections | Marking takes 75 ms of CPU for 300,000 objects, most of which belong to connections. One collection made about 15,000 calls slow at 74,000/s, mostly through those checks | With later checks the usual one made 800 slow at 70,000/s. They also have more room |
| The busiest node | Of nine, it used 1.79 cores where the mean was 1.52. It was the tail of busy shards, and so sent the most answers | Nothing. [Placement](even-machines.md) evens a load only once it has lasted for minutes |
| The host | For a second, all of one node's work took a third longer. I take that for a neighbour on its cores' other threads | Nothing |

Flushes and the collector of packs did no harm. They yield every 16 KiB, and seldom kept a core for 3 ms.

## The period

I expected a node near its limit to gain from longer rounds. The commit "Lengthen the rounds of a node that nears its limit" began that. In its last form the period rose from 600 µs to 1.4 ms as a node with many calls went from 75 to 95% of its cores. It beat any long period for all:

| A fixed period, against that rule: Nine, 119,000/s | CPU, ±2 | p50, ±2 | p99, ±7 |
|---|---|---|---|
| 600 µs | +4 | −12 | −5 |
| 1 ms | −3 | +17 | +15 |
| 1.4 ms | −10 | +40 | +28 |

**But it never beat a short one,** also at rates that no longer held:

| 600 µs throughout, against that rule | CPU, ±1 | Gets' p50, ±3 | Gets' p99 | Calls over 10 ms |
|---|---|---|---|---|
| Five, 80,000/s | +5 | −25 | −25 ± 9 | −93 ± 35 |
| Nine, 140,000/s | +9 | −21 | −14 ± 10 | −78 ± 26 |
| Nine, 147,000/s | +5 | −20 | −19 ± 11 | −80 ± 34 |

A round lasts up to three periods when it has the work, so it lengthens by itself, at once, and only as far as it must. Seated loops have their cores anyway. A rise from 90% lost too, and 400 µs gained nothing more for another 7% of CPU.

Turns cannot show how soon a backlog drains, so both builds also ran in turn on Five, in steps of 8 s. The host's noise decided those, but beyond the limit the long period was perhaps the gentler.

| Gets' p99, ms | 76,000/s | 82,000 | 88,000 |
|---|---|---|---|
| Rising to 1.4 ms | 7.7, 5.4, 13.6 | 16.4, 8.9, 14.6 | 15, 29, 16 |
| 600 µs | 6.8, 16.4, 10.1 | 6.2, 13.4, 11.1 | 17, 59, 63 |

**So the rise is out again.** What stays is that a node with several seats and 1.25 cores in use has 600 µs, however many streams it has. It had up to 1 ms below 1.4 cores, and 750 µs above. On Five at 72,000/s, 600 µs beat a rule that mostly gave 1 ms by 25 ± 7% of the p99, for 7% more CPU. A busy node never has less, so it does not matter that datagrams count as few streams.

With the rise and this change together, four other loads on Five kept their rates. A lone call has no clock under any of these rules.

| Thousands of trades that ended each second | Before | After |
|---|---|---|
| Two players in one realm | 431 ± 10 | 412 ± 8 |
| 32 clients at their peak | 335 ± 6 | 344 ± 9 |
| 1,000 callers who wait | 606 ± 6 | 605 ± 9 |
| 400 calls in progress | 229 ± 4 | 220 ± 4 |

## Garbage

**A small heap may have a third of the budget in garbage,** where it had a sixth. The bound of 1 GiB stays, and so does the heap's limit. A node of 3 GiB makes 10 to 14 MB/s of it, and now has room for 900 MB where it had 550. The gain in the p99 was not timed.

## Tried, and not kept

| Idea | Result, in percent |
|---|---|
| Reads are answered, and entries applied, only after the round's writes to peers | p50 −2 ± 2 and −4 ± 4, for a tenth more steps and 1.5 of CPU |
| Twelve rounds of confirmations under way, for four | Gets' p50 +1 ± 3 |
| A round may last five periods | p99 −11 ± 7 and +10 ± 9 |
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
- I landed the rising period on its CPU, and on a comparison with long periods. The first table on it already had the short one ahead.

[Where a crowd's time goes](where-a-crowds-time-goes.md) has what is left.
