# Garbage, and what else limits three nodes

## The problem
With their files in memory, three nodes kept a p99 of 10 ms up to [about 200,000 trades/s](two-rounds.md#against-the-targets), as release 0.5.0 does. Yet they had a fifth of their CPU left, all cores were about equally busy, and the load used half of its own.

The method is that of [parking](parking.md#the-method): settings drawn anew every 300 ms, and a least-squares fit. Each run had a fresh cluster with 150 realms, and lasted 42 to 50 s. A turn counts for at most three times the median. Percentages are differences of logarithms. The commit "Keep the switches of the trials on garbage" has the code.

**At 250,000/s the usual turn had a p99 of 10.6 ms, and the whole run one of 50.** Each node collected garbage every 2.8 s, and a collection added 56% to its turn's p99.

On a crowded machine a collection took 15 ms of CPU to mark, and the loops about 8 more for their write barriers. A node that is four fifths busy falls behind by that. **And a node that is behind made far more garbage,** so each delay brought the next one nearer.

## What went in
| MB that one node allocated in 30 s at 250,000/s | Before | After | Change |
|---|---|---|---|
| A stream's queued frames | 2,283 | 135 | They lie in pieces of 512 KiB. One buffer had grown by quarters, and was dropped above 1 MiB |
| The overlay's changes | 399 | Under 43 | Their list doubles, and a longer one is used again |
| Entries without their saves, for the log and the next member | 263 | Under 43 | Reused buffers |
| Backlogs | 108 | Under 43 | All queues share their memory. A backlog's garbage was 155 of 800 MB on a crowded node, and then 4 |
| Buffers of tables | 403 | 459 | Reused since, and not counted again |
| Mostly logins' saves that were still in memory | 429 | 251 | Likewise |
| All | 5,505 | 2,359 | |

The heap also used only half to all of the garbage that it is allowed, since its percentage went in doublings. It now goes in quarters.

| One pair at each rate, on a calm host | Before | After |
|---|---|---|
| Seconds between a node's collections at 250,000/s | 2.8 | 6.9 |
| The p99 there, ms | 261, and 76,365 calls failed | 15.8 |
| The p99 at 230,000/s | 12.9 | 10.1 |

The first run was also the machine's first, whose memory is slow at its first touch. The changes were not timed one by one.

**A loop that finds a lock taken now yields its core** for up to 3 ms before it parks. That had shown a gain [only on crowded hosts](parking.md#tried-and-not-kept). Here it changed the p99 by −5, −8, −6, −1 and 0%, and by +6% in the overloaded run, each with a standard error of 3 to 9. Only as many goroutines wait so as there are seats.

## Tried, and not kept
| In memory at 210,000/s with 7% stolen; at 250,000 with none | p99, ±7% | CPU, ±1% |
|---|---|---|
| A loop prefers the tasks that last ran on its core, or those of a fixed quarter | −7; +13 | −1.4; +1.1 |
| No step begins until all reads of the round have ended | +27; +22 | −0.1; −1.4 |
| A period half as long again | +9; −3, and +15 to +23 in four later runs | −5.7; −5.5 |
| No second look at the sockets | −6; +2 | +1.7; −0.7 |
| Saves are not sent ahead | +5; +12 | −1.3; −1.9 |
| Batches of saves of 100 KiB. The saves' own p99 fell by a third | +1; −10, and −3 to +6 later | +1.4; +2.5 |
| Followers apply at once | +6; 0 | −0.1; +1.7 |
| A step's budget is 16 times as large | −7; 0 | −0.4; +0.7 |
| No lane | −6; +3 | −0.4; −0.9 |
| Threads without a seat have a niceness of 8 | +12; +7 | −0.7; +0.7 |
| No SHA-256 of saves (a bound) | +1; −13, and −8 to +2 later | −1.2; −2.3 |

My wrong guess was the first row. Nodes of one core take about as much CPU for a trade as nodes of four, with batches a quarter the size, so I blamed lines that move between cores. Nearly twice as many steps stayed on their core, and nothing was saved.

A profile-guided build and a heap on huge pages each had one run, in which the host stole a third of the CPU. They say nothing.

## A save's copies
| For three replicas | The least | Now, by the code |
|---|---|---|
| Copies in the kernel: three reads and two writes of sockets, and three to files | 8 | 8 |
| Copies in the nodes: into the entry and the tables on each, and into the head's stream | 0 | 7, and the start of a frame that outgrows its read |
| Other passes | A SHA-256, and a CRC | Two more CRCs, and a comparison. Two hashes, 0.6% of the CPU, are gone |
| Page faults, all told | 0 | 0.2 for each save. They were 1.0 |

In a profile on a quick disk at 250,000/s, the nodes' copies took 4.2% of the CPU and the two CRCs 1.3. So no path without copies would give half as much again.

## On a disk
A trace of the device showed about 11,000 to 18,000 requests a second, and one under way for 90 to 95% of the time. That was so at 110,000 trades/s, and at 35,000 with a save for every 8. Both write about 880 MB/s.

| The p99, ±4%, at 110,000/s; with a save for every 8 | | Kept |
|---|---|---|
| No lane | +22; +18 | The lane |
| Three times its patience | −5; +2 | No |
| Pieces three times as large | −1; +5 | No |
| No sync of drafts (a bound) | −4; −12, and −5 and −13 later | |
| A table takes no spare that is too long to pad, and pads up to an eighth | −6; −6 | Until the pool is half full |

The trace also had 87 to 114 MB/s of discards. Most were probably the backing's surplus, which went 15 s after the load had ended. A node that is writing now keeps that, as it does its spares. Discards fell to 29 MB/s, **but the p99 did not:** 8.3 ms against 7.1, in one pair on a calm disk. I kept it for the disks on which [putting discards off](saves-ahead.md#what-it-gains-by-itself) had gained a quarter. It costs space that counts as free: 3.5 times so little live data, against about 3.

Waves later ran with and without both changes, in turn. The p99 in the waves was 6.7, 6.6 and 7.1 ms with them, and 6.9, 9.3 and 8.1 without.

## Against the targets
Release 0.5.0 and this build ran in turn, each with its own generator under `GOGC=400`. [Performance](figures-of-0.6.0.md#three-nodes) has the commands. **Steps lasted 8 to 16 s, where 120 were asked for.** Every audit passed, and the hosts stole at most 0.3% in the steps below. Rates at a p99 of 10 ms are interpolated.

| In memory, at c2608176: p99; CPU µs a trade | 0.5.0 | Now |
|---|---|---|
| 160,000/s | 6.7, 6.6, 6.8; 43, 40, 40 | |
| 190,000 | 10.4, 6.8, 7.4; 47, 39, 41 | |
| 220,000 | 15.3, 11.8, 15.0; 44, 40, 40 | 6.3, 5.5, 4.6; 42, 42, 39 |
| 250,000 | | 13.6, 16.8, 8.7; 42, 43, 41 |
| 280,000 | | 11.5, 15.1, 17.4; 38, 39, 38 |
| Thousands at 10 ms | 187, 209, 200 | 235, 232, 254 |

**That is 1.26, 1.11 and 1.27 times, against a target of 1.5.** A cluster's first step is probably its easiest, since its databases still grow. That flatters this build at 220,000/s. At 280,000 the nodes use 89% of their cores, so the target needs less CPU for a trade too.

| A save for every 8 trades, at 1aa0ee38: p99; a bare sync's | 0.5.0 | Now |
|---|---|---|
| 18,000/s | 7.4, 7.9, 8.7; 2.1, 2.4, 2.8 | |
| 30,000 | 9.5, 13.1, 12.2; 3.0, 5.1, 4.1 | 6.3, 8.2, 6.9; 1.7, 1.8, 1.8 |
| The saves' p99 there | 184, 222, 244 | 29, 32, 30 |
| CPU µs a trade there | 146, 155, 158 | 169, 166, 174 |
| 45,000 | | 11.7, 10.8, 12.5; 4.5, 3.1, 4.4 |
| Thousands at 10 ms | Over 30, 23, 22 | 40, 40, 38 |

**That is under 1.34, 1.77 and 1.70 times, against a target of 2.**

| Waves at 40,000/s on the same disk | 0.5.0 | Now |
|---|---|---|
| The p99 in them | 10.8, 12.3, 12.6 | 6.7, 6.6, 7.1 |
| Between them | 7.7, 8.4, 7.6 | 5.1, 6.0, 6.1 |
| **The ratio, whose target is 1.3** | 1.40, 1.46, 1.66 | 1.31, 1.10, 1.16 |
| CPU µs a trade | 111, 106, 109 | 121, 120, 121 |

**Below their limit, nodes on a disk still take 7 to 16% more CPU than 0.5.0.** A period half as long again saved 8% at 110,000/s, and added 11% to the median and 6 to the p99. The score is the p99, so the period stays.

| A disk that stalled now and then: p99; a bare sync's | 0.5.0 | Now |
|---|---|---|
| 70,000/s | 121, 78, 62; 19, 29, 17 | |
| 100,000 | 13.5, 62, 12.8; 4.8, 25, 4.8 | 277, 6.4, 139; 59, 1.6, 48 |
| Calls that failed there | None | 936, 0, 534 |
| 140,000 | | 13.6, 29, 11.3; 4.1, 14, 4.6 |
| Then 40,000 in waves | 28, 14, 23; 5.2, 3.4, 4.9 | 27, 61, 63; 6.7, 13, 7.8 |
| Between them | 9.5, 7.8, 8.8 | 9.3, 7.3, 8.2 |

That disk mostly stalled in the step after the load, and gives no ratio. **In its waves this build was the worse.** They followed heavier steps than those of 0.5.0, but I did not find the cause.

| One that stalled throughout, with be14e97a and steps of 8 s | 0.5.0 | Now |
|---|---|---|
| 70,000/s: p99; a bare sync's | 153, 151, 144; 23, 40, 24 | |
| 100,000 | 444, 110, 121; 49, 37, 44 | 434, 330, 137; 91, 79, 65 |
| The saves' p99 there | 475, 132, 133 | 4,611, 2,795, 2,013 |
| Calls that failed there | None | 2,786, 436, 300 |

**So the usual shape still has no new ratio on a calm disk, and on a stalling one this build is worse than 0.5.0.** That rate was its first step and the second of 0.5.0, so the pairs are not quite alike. [An earlier build](two-rounds.md#against-the-targets) failed calls on such a disk too. I suspect that the lane and the three batches which a head may send ahead bound the saves by the disk's delay, where 0.5.0 gives it more at once. That is not tested.
