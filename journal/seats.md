# Seats: a core for each loop

After [wide clusters](wide-clusters.md), nine nodes of 2 cores broke a p99 of 10 ms while a quarter of their cores' time was idle. Three nodes at 170,000 trades/s had lost their clock, and took a fifth more CPU than release 0.5.0.

Figures are from virtual AMD EPYC machines that ran nothing else of ours. A throwaway switched settings on a running cluster every 1.2 to 1.7 s, seconds after the load of its data. One turn's p99 says little, and clusters differ by a tenth in CPU. Compare only within a table.

## What the threads waited for

At 120,000 trades/s a node used 1.4 to 1.6 cores, and the hottest only a tenth more. Yet its threads waited 1.1 to 1.4 s for a core in each second. Reads and writes of a socket that lasted over 0.7 ms took 50 to 100 ms of each second, although none can block.

A trace of the kernel's scheduler, of one such node on a crowded Xeon, showed why. Three loops wandered over six threads, and **for 19% of the time a thread waited on one core while the other idled.** Each round also began with a hand-over: the thread that Go's poller wakes must wake another to go on polling.

## The design

A busy node that may run on exactly its `--cores` pins a loop's thread to each core that it needs. That loop naps in `epoll_pwait2` until the next round, so its own core's timer wakes it. Other threads still float. In the trace the 19% fell to 5.

- **Only a node that gets 45% of its cores has seats.** One that shares its cores with others gets less, and a pinned thread could not dodge those.
- **One seat up to one core's use.** At 40,000/s on nine nodes a trade took 223, 184 and 176 µs with one, and 283, 214 and 219 with two.
- **No task belongs to a loop,** so a loop that loses its core still holds up only one task. The spare loop begins a round if none has begun for 3 ms.
- **A busy node has a period of 400 µs at least,** with or without seats.

## What each gave

| Three nodes at 170,000/s, three clusters | µs a trade | p50, ms | p99 |
|---|---|---|---|
| No clock | 53, 50, 46 | 2.5, 2.3, 2.0 | 6.3, 9.4, 4.2 |
| 400 µs | 42, 42, 38 | 3.7, 3.8, 3.6 | 6.4, 7.1, 6.0 |
| **400 µs, four seats** | 48, 50, 46 | 2.3, 2.5, 2.3 | 4.6, 4.8, 5.4 |
| Three seats | 46, 47, 44 | 2.6, 2.7, 2.5 | 7.9, 5.1, 8.5 |
| 600 µs, four seats | 42, 45, 42 | 2.7, 2.9, 2.8 | 5.9, 5.5, 6.6 |

On a disk at 50,000/s, four seats moved the p50 from 3.2-3.9 to 2.4-2.6 and the p99 from 5.5-6.3 to 4.0-4.7, for 111 to 125 µs against 78 to 94. They were forced there: those nodes are not busy enough to take any.

| Nine nodes at 120,000/s, medians of twelve turns in six clusters | µs a trade | p50 | p99, and its range |
|---|---|---|---|
| No seats | 122 | 6.7 | 14.6; 11 to 25 |
| Seats | 127 | 5.9 | 17.5; 10 to 27 |
| **Seats, and 0.2 ms of spinning for the pool's lock** | 128 | 5.7 | 13.7; 10 to 19 |

| 64 callers who wait, thousands of trades/s | Twelve nodes | Nine |
|---|---|---|
| No seats | 56.8, 54.9, 56.1 | 47.5, 45.6, 49.9 |
| One | 54.8, 51.9, 53.7 | 48.4, 45.9, 52.6 |
| Two | 56.5, 56.6, 56.6 | 51.0, 48.6, 55.7 |
| **Two, and help after 30 µs** | 59.2, 57.4, 58.9 | 53.3, 51.3, 54.3 |

So seats buy latency with CPU. They pay on nodes of 4 cores, which is Kestrel's size. **On nodes of 2 cores near their limit they shorten the median, and the p99 stays within the noise.** Long reads and writes fell to a fifth there. But such a node's two loops fill both cores, so all its other threads wait behind them, and any flush is then a queue.

## Tried, and not kept

The commit "Add switches for a trial of seats" has these, but for unpinned naps. All are at 120,000/s on nine nodes.

| Idea | Result |
|---|---|
| Each task prefers one seat, and a stream's reader and writer the same | 1 µs and 0.2 ms of the median, which is noise |
| A seated loop yields its core every 0.5 ms | Threads wait a third less, and the p50 rose from 5.4 and 5.3 to 6.0 and 6.5 |
| Seated loops may interrupt other threads as they wake | Nothing |
| A timer slack of 1 or 50 µs for the other threads | Long steps halve, since Go steals a woken goroutine sooner. 4% more CPU, and the same p99 |
| Periods of 700 and 750 µs; of 1.3 ms | 4% more CPU and no clear gain; 10% less, and p99s of 15 to 28 |
| Loops that nap on their own timers, but are not pinned | The p50 rose from 6.9 and 6.0 to 8.3 and 7.6: the kernel puts both on one core |
| A profile-guided build | 118 against 125 µs without seats, and 126 against 130 with them, from a profile of three crowded nodes. That is less than clusters differ by, and every build and test of the program would compile each package a second time. It may pay for releases alone |
| Reno for BBR; the Go heap on huge pages | Nothing. The second was measured while the pages were still being collapsed, so it is open |

## Against release 0.5.0

[Parking](parking.md#before-these-changes) has the runs, of 2 to 4 s each on a calm host. They include all other changes since that release.

| Case | Target | Result |
|---|---|---|
| The rate at a p99 of 10 ms | 2.5 times | **Missed:** about 1.5 times. Seats have not raised it |
| At 40,000/s | 180 µs and 6 packets | **Missed:** 220 to 237 µs, and 6.5 to 7.1 |
| 64 callers who wait | 1.25 times | **Missed:** 1.11 to 1.21 |
| Three nodes at 170,000/s | No slower | The p50 and the p99 are each about 1 ms shorter, **for a quarter more CPU** |

## What stands in the way

At 140,000/s nine nodes use 1.7 to 1.8 of their 2 cores, with a p99 of 11 to 27 ms. Two and a half times release 0.5.0 is about that rate, and would need some 85 µs a trade where it takes 105 to 116. That is the [computed floor](wide-clusters.md#against-the-floor) for packets that go straight to their nodes. So scheduling cannot close the gap. Fewer packets or fewer rounds can: a tail that answers the client would save one round of four, and two-way links most bare acknowledgements. Neither is built.

## Wrong guesses

- I took the hottest node for the limit. It uses 5 to 12% more than the mean.
- I blamed the tail on trades that wait for saves' drafts. Gets touch no log, and their p99 is only 2 to 3 ms shorter.
- The first pairs showed 9% for the profile-guided build. Half of that did not come back.
