# Rounds

At d587147 a trade on Kestrel's shape took 44 to 60 µs of CPU at the limit, against an estimated floor of 16, and its p99 broke while a quarter of the cores idled. Every message woke a thread, and a trade made 2.3 system calls at 100,000/s and 30 at 10,000/s. A dozen small changes had each gained nothing. A throwaway with one clocked loop a node, reused buffers and a core of its own had reached 23 µs. But it saturated on slow cores, wrote the log synchronously, and tampered with Go's runtime. This entry replaces the visits and the log's pause of [the commit path](commit-path.md).

Unless a line says otherwise, figures are for three nodes of three Zen 5 cores, 15 shards, 300 realms with lasting saves, and files in memory. The load had seven other cores. Tests and builds filled the machine's other 16 cores, and one build's CPU for a trade moved by a third within minutes. So the clusters of two builds ran side by side on the same cores and took the load in turn, for about a second each, and a throwaway switched settings in the same way. Each figure is the median of three to nine such turns. **Compare only within a table's row or run.** A p99 that differs by a third may be chance. "Visits" is the design before, with drafts and reused files.

## The design

Streams, replicas and the log are *tasks* in one queue, which a few loops take in order. A task that is already due keeps its place. That gives a round its shape without any barrier: all reads, then all steps, then all writes, then the log.

- **No loop owns a replica.** Heads cost more than followers and a hot shard more than either, so a fixed division would saturate one loop first. With a shared queue, a loop that loses its core or meets a long step holds up one task. The price is colder caches.
- **The log is written by a loop,** while the others carry on. A lone trade so reaches its sync with no hand-over.
- **The node has its own epoll,** and Go's poller sees only that. Under the clock it does not see even that, so a packet wakes nobody. A socket leaves Go's poller by being duplicated and closed, which needs nothing of the runtime's insides.
- **Buffers count their holders,** and one that is not released goes to the garbage collector. So only the usual path has to release. Builds with the race detector or `-tags faults` fill a released buffer with 0xff.

## What it gave

| Load | Visits: µs a trade; p50 and p99 ms | Rounds |
|---|---|---|
| Kestrel's shape, 110,000/s | 58.0; 2.5 and 10.5 | 45.4; 3.7 and 8.6 |
| The same, 130,000/s, with the host crowded | 47.3; 4.4 and 25 | 45.9; 5.1 and 25 |
| The same, 120,000/s on twelve cores | 63.7; 2.8 and 16 | 53.3; 3.2 and 8.1 |
| The same, 50,000/s on a disk | 93.8; 6.1 and 18 | 76.5; 6.4 and 18 |
| 30 clients, 70,000/s | 91.3; 5.7 and 19 | 83.4; 6.7 and 24 |
| 30 clients, 10,000/s | 460; 1.2 and 4.5 | 252; 2.7 and 5.6 |
| Small players, 350,000/s | 15.6; 2.0 and 5.4 | 12.7; 3.5 and 6.7 |
| The same, 250,000/s with TLS | 19.5; 2.5 and 7.4 | 16.7; 4.2 and 7.8 |
| Small players' peak | 828,000/s | 912,000/s |
| 1,000 blocking callers | 380,000/s | 314,000/s |
| One trade at a time: p50 in memory; on a disk; with TLS | 0.60; 1.05; 0.84 | 0.54; 1.18; 0.95 |

So rounds buy CPU with latency. They save up to a fifth under load and nearly half at a low rate, and write a quarter as many packets between nodes. They add about a millisecond to the median, and callers who wait for each answer lose up to a fifth of their rate by that. I kept them because Kestrel's load is of the other kind, and since they also leave one step function, with no lock, for two.

Against the reference (commit 2ca34e6), on twelve cores with the load on four, in turns of about 2 s. The right side also has the drafts, the reused files and the store's tuning.

| Kestrel's shape | Reference: µs a trade; p99 ms | Commit b2de13c |
|---|---|---|
| 120,000/s | 66.8; 9.1 | 53.3; 8.1 (just before that commit) |
| 160,000/s | 50.1; 41 | 42.6; 19 |
| 200,000/s | 42.0; 38 | 35.7; 31 |
| 30 clients, 70,000/s | 115; 14 | 81; 12 |

**The target of 2.5 times the reference's rate is missed, and no higher rate was shown to hold.** In runs of 30 s, with 1 to 7% of the CPU stolen, 130,000, 160,000 and 190,000 trades/s had a p99 of 15, 19 and 25 ms. One earlier pair of runs at the first two rates had 580 and 800 ms, for reads as for writes, with no failed call. That did not come back in three more runs, and I did not find its cause.

## Each change alone

On Kestrel's shape at 110,000 to 130,000 trades/s, unless the row says otherwise. Each is against the unchanged setting in the same run.

| Change | µs a trade | p99 ms | Kept |
|---|---|---|---|
| Streams are read into reused buffers | 44.7 to 45.4 | 12.5 to 8.6 | Yes |
| The head's entries too. They were half of what was still allocated | Not timed alone | | Yes |
| Almost no garbage collection, as a bound on the last row | 45.4 to 44.1 | 8.6 to 7.9 | |
| 16 small entries in flight instead of 2, at 350,000 small trades/s | 11.9 to 12.7 | 8.1 to 6.7 | Yes |
| A period of 250 µs instead of 500 | 45.4 to 49.0 | 8.6 to 11.4; with small players 6.7 to 5.4 | 300 with few streams |
| Marks wait for the next round after a sync, at 90,000/s | 46.3 to 43.4, and 47.0 to 50.5 | No gain; a quarter fewer packets | No |
| Help after 50 µs instead of 200 | 45.9 to 44.9 | 25 to 24 | No |
| Followers apply at 20 KB instead of 96, with small players | 12.7 to 14.1 | 6.7 to 6.2 | No |
| Loops block in `epoll_wait`, with a scheduler's thread each, at 90,000/s | 46.1 to 48.4 | 15.5 to 16.7 | No |
| Those loops locked to threads and pinned, one to a core | | Overloaded: 123 | No |
| A loop lets the next one start waiting before it works | 46.8 to 48.1 | 10.6 to 11.3 | No |
| One more scheduler's thread than cores | 48.1 to 48.8 | 25 to 14 in five turns; 11.3 to 11.4 in nine | No |
| `SCHED_BATCH` for all threads | 48.1 to 47.7 | 25 to 15 in five turns; 11.3 to 13.1 in nine | No |
| Timer slack of 50 µs instead of 500 | 45.4 to 49.5 | 8.6 to 9.0 | No |
| `SCHED_RR`, which needs a privilege | 45.4 to 55.6 | 8.6 to 6.0 | No |

## The period

A write waits for about four rounds, so a clock costs 1 to 1.5 ms of the median. A node cannot tell 64 callers who wait for each answer from a stream of 10,000 trades/s: both keep about as many calls in progress. The first are slowed by a clock, and the second gets cheaper. The period so grows with the calls in progress, up to a limit that grows with the streams in use.

| Rule | 64 blocking callers, one client: trades/s | 10,000 trades/s from 30 clients: µs a trade; p50 ms |
|---|---|---|
| 40 µs for each call, up to 500 (commit 868bcad) | 31,800, against 50,400 with visits | 249; 2.0 |
| 15 µs for each call | 44,000 | 354; 0.6 |
| **300 to 750 µs by the streams, reached at 12 calls** | 33,700, against 36,200 in its run | 252; 2.7, against 460; 1.2 with visits |
| Always up to 1 ms | | 231; 4.1 |

Calls that have waited for their chain for 500 ms do not count as in progress. At first they did, and with both peers stopped and no client left, a node took 19 to 22% of a core. It now takes 4%, as when idle.

## The roofline

A profile of visits and of the first rounds, at 100,000 trades/s, before files were reused and the store was tuned:

| µs a trade | Estimated floor | Visits | Rounds |
|---|---|---|---|
| Execute, apply, read | 7.0 | 14.2 | 15.1 |
| Sockets, and copies into them | 1.4 | 14.9 | 9.3 |
| Threads: Go's scheduler, the loops, garbage | in the above | 5.4 | 5.9 |
| Chain and replica code | 2.0 | 5.6 | 3.6 |
| The log and its drafts | 5.4 with the next row | 10.3 | 9.7 |
| Flushes, collection, deletions, logins, new pages | | 14.8 | 16.4 |
| **All** | **16** | **65** | **60** |

On this host the rows that scheduling cannot touch were two to five times their estimates. Most of their time is waiting for memory: a function that adds four fields took 0.15 µs a trade. Twelve cores give 40 µs to each of 300,000 trades/s, and those rows alone took 40.

## What stands in the way

- **Memory and bytes.** Two thirds of a trade's CPU is now the store, the log and the page cache. 25 µs a trade needs those to halve.
- **The kernel's scheduler.** A step's median was 10 µs and its p99 1,450. Under `SCHED_RR` that p99 was 230, so the rest is time without a core, while the node's cores were 30% idle. Nothing that needs no privilege came near that. Pinning did not, since a pinned loop waits for its one core.
- **Many clients.** Each answer that is alone in its packet costs 15 to 20 µs to send, most of it for waking the client's thread on the same machine. At 10,000 trades/s from 30 clients, sockets and threads are still 60% of the CPU.
- **The load generator** takes 2.6 of its 4 cores at 120,000 trades/s, so the reference arrangement cannot offer 300,000.
- **Not tried:** one confirmation for all chains between two nodes, sending payloads without the copy into the stream's queue (about 0.7 µs), and reading TLS in the rounds.

[Cache misses and threads](cache-misses.md) takes these up.

## Wrong guesses

- I expected loops that block in `epoll_wait` to beat loops that park in Go's poller, since the kernel would wake one thread and not two. They need twice the scheduler's threads, and gained nothing.
- I expected reused buffers to save a tenth of the CPU. They saved none that I could measure, and improved only the p99.
- Go takes a goroutine from a busy thread's queue only after a nap of 3 µs, which the node's timer slack may make 500. I took that for the reason why earlier help gained nothing. Avoiding it gained nothing either.
- Two settings halved the p99 in five turns each, and did nothing in nine.
- My first comparisons ran one build after the other, and showed the rounds as slower. They showed the host.

## The clock on a disk

Gets took 2.7 ms at the median on Kestrel's shape, and touch no disk. I suspected that a node is deaf while its loop syncs the log: Go's poller hands a
thread to the goroutine that it wakes, and starts no other to go on polling. These are medians of five to nine turns of 2 s, on a crowded machine.

| At 60,000 trades/s | Gets' p50, ms | Trades' p50 and p99 | µs a trade |
|---|---|---|---|
| As it is | 2.7 | 4.8 and 12.4 | 109 |
| An empty goroutine before each sync, to wake a thread | 2.7 | 4.8 and 14.5 | 112 |
| The same when help is called | 2.6 | 4.8 and 12.3 | 113 |
| That, and no clock | 1.3 | 3.4 and 12.0 | 124 |
| No clock, in another run | 1.4 against 2.6 | 3.2 and 13.4, against 4.3 and 12.4 | 119 against 104 |

The guess was wrong: a trace showed rounds 340 µs apart at the median and 640 at the p99. The clock itself costs 1.2 ms of the median and saves an eighth of the CPU. It does not move the p99, so it stays.
