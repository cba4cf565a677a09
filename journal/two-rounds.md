# Two rounds of the log in flight, and a longer period

## The problem
After [the lane](one-lane.md), the longest wait of a slow trade on a disk was for the log's round before its own: 2.6 ms of 9.3. And with [seats](seats.md), three nodes in memory took a fifth more CPU than release 0.5.0.

The method is the lane's: three nodes of 4 cores, 200 realms, and a throwaway that switched settings every 0.7 s, which is a patch in commit 805fb31f. A p99 is the median of the turns' p99s, in ms. **Compare only within a row.**

## Two rounds in flight
The throwaway wrote rounds on threads of their own, which may interrupt others as they wake. The next round was written while the last one synced, and rounds ended in order.

| Trades/s on a disk; a bare sync's p99 | As it is | One round, on its own thread | Two | Three | The loop may interrupt others while it syncs |
|---|---|---|---|---|---|
| 60,000; 4.9 | 6.4 | 6.3 | 6.9 | 6.2 | |
| 100,000; 36 | 19 | 28 | 18 | 35 | 19 |
| 100,000; 21 | 21 | 23 | 18 | 21 | 21 |
| 30,000 with a save for every 8; 39 | 60 | 11 | 47 | 50 | |
| The median in the first row | 2.7 | 3.0 | 3.1 | 3.1 | |
| CPU µs a trade in the third | 69 | 72 | 74 | 74 | 67 |

**This host's disk was poor.** It could not sustain the last three rates, it stalled for seconds at the first, and calls failed in all but the third. So the table rules out a large gain, and not a small one.

The wait for earlier rounds stayed about half of a slow trade's time: in the third row, 11 ms of 25 with two in flight, against 17 of 41. I take it that a second round soon joins the device's stalled queue, and later trades wait for that one.

**It is not built.** It would also cost safety. Now any valid record proves that all earlier rounds were synced, so damage to them is never taken for a torn end. With two in flight that proof comes a round later.

My wrong guess was that a pinned loop, which cannot interrupt others, waits for its core after each trip to the disk. Neither a thread of its own nor leave to interrupt showed that.

## The period of a busy node
| In memory: CPU µs a trade; p50; p99 | 400 µs | **600** | 800 |
|---|---|---|---|
| 170,000/s | 55; 3.7; 10.2 | 49; 3.5; 12.7 | 48; 4.2; 8.8 |
| 220,000/s, too much for that host | 49; 8.5; 41 | 47; 5.6; 22 | 47; 10.6; 40 |
| 170,000/s on a quicker host | 50; 2.6; 6.3 | 49; 3.2; 7.0 | 46; 3.7; 9.1 |

In the last row the nodes fell behind once, for about a second, in turns with 600 µs, and 6,414 calls failed. I did not find the cause. It was the first run on a fresh machine, whose memory is slow at its first touch.

Small players ran on fresh clusters, the two periods in turn, for 2 s in each case.

| `bench trade` | 400 µs | 600 |
|---|---|---|
| `--rate 400000`: CPU µs a trade; p50 | 23.0, 22.8, 22.9; 2.3, 2.4, 2.2 | 19.5, 21.2, 19.9; 2.5, 2.7, 2.5 |
| Its p99 | 5.6, 28, 14 | 8.7, 8.7, 14 |
| 256 callers who wait: thousands of trades/s | 165, 196, 205 | 198, 196, 204 |
| 1,000 of them, with 32 clients | 263, 327, 351 | 331, 314, 337 |
| `--via stream --in-flight 4000` | 275, 352, 361 | 396, 378, 403 |

**It is now 600 µs.** That saves 2 to 15% of the CPU, and adds up to 0.6 ms to the median. The p99 is within the noise. Unlike the throwaway's, it grows with the calls in progress no faster than before, so 64 callers who wait still have no clock.

Tried beside it, and not kept: three seats (50 µs against 49), a helper after 100 µs instead of 30 (47 against 49 in one run, but wide clusters were not tried), and jobs that give way as often in debt as out of it (nothing).

## Logins' garbage
A page of a scan kept its pooled buffer only if it filled half of it. Once a long scan had grown those buffers, every login's page was copied to fresh memory instead. That was 42% of all that a node allocated at 60,000 trades/s, and is now none: the copy goes to a reused buffer of its size.
Collections come that much more seldom. Its gain in the p99 was not timed.

## Merges that fall due together
Shards flush in step, so their level 0 gets deep at the same time. I took that for the second in which the nodes fell behind, and gave each database its first merge at another depth (commit 0e1fd2de).
On one node at 70,000 trades/s, merges had come in phases of 20 to 30 s, with at most 16% of a core in any 2 s. Staggered, they ran nearly always, with at most 14%. The pace already spreads them, so it is not kept.

## Where the CPU goes
In memory at 240,000/s, as percent of the twelve cores: applying 12, executing 11, idle 10, sockets 9, parcels 7, merges 7, collection 6, gets 6, flushes 5, the rest of the store 5, drafts 4, the transport 3, and SHA-256 3.
No function has over 3. One and a half times the rate of 0.5.0 would need a third of all that to go.

## Tuning PostgreSQL
Its p99 with Kestrel's shape on a calm disk, with 100 realms, in one run of 5 s at each rate:

| Shards and settings | 5,000/s | 15,000 | 30,000 |
|---|---|---|---|
| One | 8.6 | 11.3 | 21.5 |
| Three | 5.5 | 8.7 | 8.6 |
| Six | 6.1 | 6.1 | 8.1 |
| Three, with twice the log between checkpoints and no early writing of pages | 9.7 | 37 | 9.9 |
| **Three, with direct writes of the log and `open_datasync`** | 5.0 | 6.9 | 7.9 |

So its earlier 18 to 67 ms at 5,000/s are not what it does on a calm disk, at least in short runs. `peers/run.sh` now has the last row's settings.

## Against the targets
Release 0.5.0 and commit 0dbf3ced ran in turn, with 150 realms and 5 s at each rate. Every audit passed. Rates at a p99 of 10 ms are interpolated.

| In memory: p99; CPU µs a trade | 0.5.0 | Now |
|---|---|---|
| 160,000/s | 7.5, 6.8, 7.2; 47, 44, 47 | 5.0, 4.6, 4.6; 49, 45, 49 |
| 200,000 | 11.1, 8.1, 10.4; 45, 43, 45 | 7.9, 10.6, 5.9; 45, 48, 47 |
| 240,000 | 22, 19, 25; 42, 41, 42 | 23, 10.9, 28; 42, 41, 44 |
| Thousands at 10 ms | 188, 207, 195 | 206, 196, 207 |

**That is 0.95 to 1.10 times, against a target of 1.5.** It is kind, too: at the highest rate the host stole 4 to 7% of the CPU from 0.5.0, and nothing from this build. The extra CPU at 160,000/s has fallen from a fifth to 4%.

| A save for every 8 trades, on a disk: p99; a bare sync's | 0.5.0 | Now |
|---|---|---|
| 15,000/s | 9.5, 7.6, 6.6; 2.6, 2.2, 1.9 | 6.8, 6.7, 5.1; 2.2, 2.6, 1.6 |
| 25,000 | 9.6, 10.4, 10.4; 2.8, 3.4, 2.9 | 8.3, 8.6, 9.9; 2.5, 3.1, 3.9 |
| 40,000 | 28, 15.5, 13.9; 11.4, 5.1, 5.0 | 17.8, 14.9, 12.9; 5.9, 4.6, 3.7 |
| Calls that failed there | 102, 0, 64 | None |
| Thousands at 10 ms | 25.3, 23.6, 23.9 | 27.7, 28.3, 25.5 |

**That is 1.07 to 1.20 times, against a target of 2,** for a fifth more CPU. The [earlier 1.5](saves-ahead.md#against-the-targets) did not come back, since 0.5.0 did better on this host.

The usual shape ran on another host's disk, with commit cbd8b387, 200 realms and 12 s at each rate. The waves followed, for 10 s.

| On a disk: p99; a bare sync's | 0.5.0 | Now |
|---|---|---|
| 50,000/s | 175, 6.9, 29; 15, 1.8, 13 | 9.7, 53, 5.6; 4.1, 17, 1.3 |
| 75,000 | 32, 23, 16; 8.3, 11, 5.9 | 59, 38, 54; 31, 1.9, 22 |
| 100,000 | 42, 120, 1,925; 18, 23, 299 | 217, 71, 218; 50, 19, 75 |
| Calls that failed there | 0, 0, 15,202 | 370, 0, 603 |
| 40,000 in waves | 606, 1,483, 453; 18, 208, 64 | 8.7, 274, 56; 1.7, 41, 24 |
| Between them | 189, 582, 41 | 7.4, 7.2, 14 |
| Calls that failed there | 0, 980, 0 | None |

**That disk stalled under both builds, so it gives no ratio,** and [the lane's](one-lane.md#against-the-targets) 1.25 to 1.47 is still the last. It is far from twice in any case. **At 75,000/s this build was the worse in all three pairs.** It may provoke such a disk sooner, since it wrote up to an eighth more in the step before. I did not look into that. In waves it was far the better, but within 1.3 times its calm p99 only once.

That did not come back on a third host, with commit 509a5f7d and 14 s at each rate. But it stole 8 to 26% of the CPU, and neither build kept 10 ms. No call failed. This build took 3 to 17% more CPU.

| p99; a bare sync's | 0.5.0 | Now |
|---|---|---|
| 50,000/s | 43, 15, 28; 10, 5, 10 | 16, 17, 12; 5, 6, 4 |
| 75,000 | 42, 27, 25; 9, 9, 10 | 42, 22, 15; 14, 8, 5 |
| 100,000 | 35, 38, 37; 12, 15, 17 | 30, 33, 27; 10, 11, 9 |

## Small players against the baseline
[The first working version](baseline.md) and commit 15c4380d ran in turn on a calm host's disk, with five nodes and 4 s in each case.

| `bench trade` | 9b059ac | Now |
|---|---|---|
| The peak, in thousands of trades/s | 839, 844, 978 | 890, 849, 916 |
| At 400,000/s: p50; p99 | 3.7, 3.7, 4.2; 8.6, 8.0, 9.3 | 4.6, 5.2, 4.7; 8.1, 10.1, 8.5 |
| Its CPU, µs a trade | 23.0, 23.1, 22.7 | 19.2, 20.3, 19.0 |

**Small players are no faster than at first.** They take a sixth less CPU below the peak, and their median is a millisecond longer.
