# The commit path

**Superseded in part.** A node now works in [rounds](rounds.md).

The node was designed around one guess: at these rates the cost is in messages, wake-ups and cache misses, not in bytes or logic. So a client frame holds calls for one shard and is handed on unparsed, a replica is one goroutine that takes all its events as a batch, and the head lets only two small entries be in flight, so that batches grow by themselves with the load. The first cluster reached 620,000 to 770,000 trades/s, but at 500,000 its p99 was 70 to 356 ms.

[Rounds](rounds.md) have since replaced the visits, the log's pause and the limit of two entries.

Unless a line says otherwise, the figures are for five nodes on twelve cores and one disk, with the load on eight other cores. They are single runs, made to steer; the performance page has the repeated ones.

## Flushes set the p99

The p99 of each 2 s showed calm windows of 10 to 19 ms, and every 14 s some of 200 to 1,200 ms. That is the time in which a node logs 1 GiB, after which the log asks for a flush. All 48 replicas asked at once, and wrote 3 GB ahead of the logs' syncs.

| At 450,000 trades/s for 36 s | p99 ms | Worst 2 s |
|---|---|---|
| As it was | 799, with 18,513 trades shed | 1,196 |
| Each node's tables limited to 70 MiB/s, in five variations of other settings | 14, 17, 41, 67, 264 | 21 to 360 |

A fixed limit helped, but was still 2.5 times the mean need, and too low for a bulk load. What stayed has two parts:

- Shards take turns, and a generation is frozen only when its turn comes. After one cycle they no longer ask together.
- The rate is the changed bytes in memory over 5 s. A backlog raises it, so the cycle has about the same length at any load, and there is no limit once memory is short.

With that, 400,000 trades/s had a p99 of 10.1 to 12.0 ms in five runs and 19 in one, and the worst 2 s was 25 ms.

## Wake-ups cost more than the store

At 450,000 trades/s the servers used 20 µs a trade, against 9 to 12 at the peak. The store took 9 µs of the 20. The rest was 180,000 context switches a second, and 58,000 socket writes. On these virtual machines, waking a thread on an idle core is dear.

| Tried | Result | Kept |
|---|---|---|
| 3 scheduler threads a node instead of 12 (data in memory) | 19.0 to 16.8 µs a trade | Yes, as `--cores`, of which `up` gives each node a share and a half |
| 1, 2 or 3 small entries in flight | p50 4.6, 4.3 and 4.0 ms; 21.4, 22.1 and 22.7 µs; the same p99 | 2 |
| No pause between the log's rounds | p99 10.6 and 12.0 ms, against 10.8 and 10.1 | The pause |
| The tail tells only the head of a commit; the middle learns it with the next entry | No fewer socket writes. The chain is clocked by its own round trip, so it made more entries instead | No |
| The client gathers four times as much before it writes | No less CPU; p99 11.3 and 12.9 ms, against 9.0 and 9.6 | No |
| A garbage collection target of 2,000% instead of 400% | Nothing; collection was 0.2% of the profile | No |
| The goroutine that reads a socket runs the replica itself, if that is idle | See below | No |
| [Forwarding after the sync](forwarding.md) | A quarter less CPU, and a longer wait | No |

Running the replica on the reader saves one hand-over for each message, and I expected 15 to 20%. With the data in memory, two runs each, in turn (commit f57ec9b, removed by the next; the measured build also skipped one empty pass after each proposal):

| | Own goroutine | On the reader |
|---|---|---|
| 500,000 trades/s: CPU µs a trade | 18.3, 18.0 | 17.1, 16.8 |
| The same: p99 ms | 10.7, 9.2 | 9.6, 9.0 |
| Peak, million trades/s | 1.16, 1.18 | 1.19, 1.15 |
| p99 at the peak, ms | 102, 115 | 236, 237 |

It saved 6%, and let one busy chain hold up the others on its connection, which doubled the p99 at the peak. Go wakes another thread to poll the network whenever a reader becomes busy, so half of the wake-ups that I meant to save remain.

## Where a trade's time goes

A throwaway tracer logged each stage's duration in every process. At 500,000 trades/s, with the pool's pages already touched ahead (below):

| Stage | p50 ms | p99 ms |
|---|---|---|
| The load generator is late | 0.2 | 1.2 |
| In the client's lane | 0.1 | 1.0 |
| In the head's queue, behind two entries in flight | 1.1 | 4.8 |
| From proposal to answer | 3.7 | 10.9 |
| of which, on each member: the log's pause | 0.8 | 2.7 |
| the write; the sync | 0.2; 0.2 | 1.9; 1.6 |
| each hand-over to a replica; to a sender | 0.02; 0.004 | 0.9; 0.7 |
| an apply, which came before the member's sends | 0.15 | 0.6 |
| The whole trade | 6.3 | 15.6 |

No one stage is the tail. A trade passed about twenty points at which a thread had to get a core, on cores that were 80% busy. The same trace had applies of 4 to 16 ms in most of its slow stretches. Those were first touches of huge pages, which the pool now makes ahead of need, in the background.

## Visits

The first try above ran all of a replica's work on the reader. What stayed splits the work by its length (commit 0009c51). The goroutine that brings an event, a socket's reader or the log's writer, *visits* the replica: it logs, forwards, passes marks, answers, and writes each socket once without blocking. Applying or executing more than 1 KiB is left to the replica's goroutine, after the sends. The head answers at the commit instead of after its apply, and a call waits at most 1.5 ms behind entries in flight.

Eight server cores of a shared machine, one run each, in turn:

| | Before | Visits and touched pages |
|---|---|---|
| One trade at a time: p50 ms | 0.61 | 0.51 |
| 16,000 trades/s: CPU µs a trade; p50 ms | 218; 2.0 | 127; 2.5 |
| 400,000 trades/s: p50 and p99 ms | 3.7 and 12.4 | 2.6 and 8.1 |
| The same: CPU µs a trade | 14.9 | 14.4 |

TLS streams still write from their own goroutine, since a TLS write cannot be tried and abandoned.

## Comparing settings on a host that drifts

One build had a p99 of 9.9 and 16.3 ms at 450,000 trades/s, three minutes apart. That is more than any setting changed, and runs in turn showed only the host. So the trial build switched between its variants every 400 ms, in all processes at once, and the tracer sorted the trades by variant. Each row below is against the unchanged setting in the same run.

These are from twelve server cores of a machine that ran nothing else, at 420,000 or 450,000 trades/s, in two runs unless one figure is given. Each variant had about 6 s of a run, so a p99 that differs by a tenth may be chance.

| Variant | p50 | p99 | CPU | Kept |
|---|---|---|---|---|
| The kernel's 2.8 ms time slice, against 100 µs | +14%, 0% | +4%; the other met a stall | -1%, -3% | 100 µs |
| Timer slack of 200 µs, against 50 | +3%, 0% | -6%, -11% | -2%, -1% | No |
| Timer slack of 500 µs | -11%, -3% | -31%, -20% | -4%, -2% | Yes |
| Members that serve no reads apply 200 KiB at a time, in slices | -1%, -7% | -2%, -3% | -2%, -5% | Yes, with 96 KiB |
| The log pauses 0.5 ms, against 1, on top of that | -1%, -6% | -12%, -5% | +2%, 0% | Yes |
| No pause | +7%, +11% | +31%, +6% | -1%, +2% | No |
| One small entry in flight, against two | +12%, +7% | -3%, +4% | -1%, -2% | No |
| Three, and 1 ms of gathering | +6%, +9% | +6%, -1% | +1%, +3% | No |
| `--cores 6`, against 4 | +9%, +12% | +14%, +23% | +5%, +5% | No |
| `--cores 3` | +6%, -6% | +23%, +9% | -3%, -2% | No |
| The client gathers 1/4 of its calls in flight, against 1/16 | 0% | -8% | -2% | 1/8 |
| Visitors apply up to 8 KB | +4% | +1% | +1% | No |
| Tables go to the disk every 128 KiB, against 1 MiB | +8%, -4% | +34%, -18% | +1%, 0% | No |

At 16,000 trades/s the shorter pause took the p50 from 2.2 to 1.7 ms, for 1 to 8% more CPU.

**Time slices** are the doubtful row. Three runs in turn on six crowded cores gave a p99 of 27, 18 and 14 ms for slices of 2,800, 300 and 100 µs, and the switching runs show far less.

**Timer slack** is for Go's monitor thread, which naps for 20 µs at a time for as long as it finds threads in system calls. It was 6 to 7% of the profile. Sockets no longer tell the scheduler of their calls, but the log must, or a stalled disk would stop the garbage collector and so the process. Slack for that one thread did no better than slack for all, and needs a privilege. So the node sets its own and executes itself again, and every thread inherits it.

**The middle's acknowledgement** now waits for the next write to that node, or 50 ms. The first try, above, found no gain under load. At 16,000 trades/s it saves 8% of the CPU, and a lone trade takes five writes to peers instead of six.

## Other waits

- **Deleting tables.** On a file system mounted with `discard`, removing 256 MB held a 4 KiB sync for 25 to 29 ms, against under 1 ms without. Deletions now pause for ten times as long as each took. Pebble's own pacing allows a burst of a second's worth, so it did not fit.
- **`Update` under contention.** The wait before a rerun doubled up to 250 ms, so the longest losers slept while newcomers took the key. With 256 callers and the data in memory:

| Longest wait, in runs' time | Ten realms: trades/s | p99 ms | One key: trades/s | p99 ms |
|---|---|---|---|---|
| No such bound | 19,400 | 303 | 1,340 | 1,565 |
| 32 | 21,800 | 241 | 1,270 | 1,122 |
| **8** | 23,300 | 168 | 1,150 | 938 |
| 2 | 23,600 | 133 | 1,080 | 946 |

## Wrong guesses

- I took the first peak for a limit of the servers. It was the benchmark's 16,384 calls in flight; with 65,536 it was about a quarter higher.
- I expected the garbage collector to matter, since every frame is a fresh allocation. The tables are off the heap and frames hold no pointers, so it does not.
- I expected fewer entries to save much, since each takes six messages. With visits, 40% fewer saved 3%.
- I took zero-filling for a cause of slow stretches. It was under way in about as many of them as chance would give.

## What stands in the way

- **The host's processors.** The same load of about 400,000 trades/s took 14 µs a trade on one machine and 20 to 22 on others. At 22 the twelve cores are 80% busy, and the p99 is 2.5 to 3 times the median whatever the settings. About 60% of the time is the store's, most of it waiting for memory.
- **The disk.** Five logs share it, and a trade writes about 1,000 bytes in all. In three of six runs that went from the peak to 500,000 trades/s, writes and syncs took 15 to 130 ms for seconds on end, and trades were shed. I did not find out whether the host or the peak's 1.5 GB/s caused that. The stall of 3 s in the first ten-minute run may have been the same.
- **One trade at a time** waits for five hops, three wake-ups of a log's writer, and three syncs that queue on the one disk. On a host where a write and its sync took 0.3 ms and a hop 0.07, its p50 was 0.85 ms; where they took 0.2 and 0.04, it was 0.51.
- **gRPC and JSON** spend under a fifth of their time in the handler. The rest is Go's HTTP server and the small batches that 256 callers make.
- **A new log writes twice.** Segments are filled with zeros before their first use, so a young node writes 1,650 bytes a trade, and its p99 is 2 to 3 ms higher until its log has reached full size.
- **Low rates.** With little to batch, a trade takes three to five socket writes and 130 to 310 µs. That cost falls by itself as the load rises, so it wastes idle cores rather than capacity.
- **A host that withholds its cores.** On a calm Zen 3 host the search held 554,000 to 593,000 trades/s, and a Zen 5 held 550,000 for ten minutes with a worst window of 8 ms. Both ten-minute runs on Zen 3 fell on crowded hosts and missed by far, and a search there held 180,000. A trade needs three processes to be running, so any pause of a core reaches the p99. At 550,000 the twelve cores are also nearly 80% busy, and drain a backlog slowly. I could not separate the two.

## The headline from host to host

The rate at a p99 of 10 ms has fallen with each measurement, on a new host each time. So each time I ran the old and the new commit in turn, to see whether the code was the cause.

| Commit | Rate at a p99 of 10 ms, thousands | Peak, thousands | In turn with the commit before |
|---|---|---|---|
| bba0672 | 554, 593, 578 | 1,118, 1,132, 1,087 | |
| b48d96b | 567, 421, 463 | 1,072, 990, 936 | Five runs against 96af201, which has the commit path of bba0672. Median peak 998 against 1,000; p99 at 500,000/s 14.3 against 14.4 ms. Right after a peak, 12 to 268 ms against 18 to 171 |
| 5ce157d | 379, 436, 493 | 1,083, 1,049, 974 | Three runs of twelve steps of 2 s at 500,000/s. Each run's median p99 was 12.6, 11.6 and 11.1 ms, against 19.1, 10.9 and 10.8 for b48d96b |

At 500,000/s the servers take 8.4 to 9.9 of their 12 cores. The p99 follows that share from step to step, and is highest from 8 to 12 s, when the disk bytes are too. No single stall makes it. A rate so near the limit is very sensitive to the host, and a difference of under a millisecond between commits would not show in three runs.
