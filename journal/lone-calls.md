# What a lone call costs

## The problem

With 1,498 clients every call is alone in its packet, and its connection is in no cache. A profile had about 95 of a trade's 203 µs between the socket and the replica. The load took 108 µs, so its 14 cores would be nearly full at the target of 110,000 trades/s. TLS had to stay the standard library's, and the protocol as it was.

**Xeon** is three nodes and three loaders of one core each, with 900 clients at 12,000 to 15,000 trades/s, on a crowded machine. Its totals drift by a tenth, so I went by the parts of `perf` profiles, one for each build. **EPYC** is `scripts/crowd.py`, with steps of 6 s. All µs are for one trade, which is about three calls.

## Each change

| Change | Its own gain |
|---|---|
| Streams that are due share a task, 16 at a time, and the next one's memory is fetched during this one's system call. A stream has fewer layers, and uses `sendto` and `recvfrom` on its own descriptor | Xeon: writing answers went from 51 µs to about 40. EPYC, at 56,000/s: 274 and 282 µs became 232 to 261. Near the limit both builds fill their cores, and batches hide the difference. The parts were not timed apart |
| A process's streams beyond 64 are read by shared loops | Xeon: the load went from 110 µs to 91, in one pair. EPYC with 32 clients: from 8.6 cores to 7.5, with all other changes |
| Those loops have a clock of 250 µs from 600 streams on | None showed on the Xeon. It was not timed alone on the EPYC |
| A node keeps no goroutine, certificate or large batch for an idle connection | Xeon, 2,700 connections: a collection took 90 to 124 ms of CPU instead of 135 to 224, and 115 MB were live instead of 220 |
| An epoll that has been deaf for 2 s lets go of the sockets | Xeon: telling the reader of a packet went from 13% of a write to 10% |
| A client's tick gets a fresh goroutine | Xeon: ticks and timers went from 5.0 µs to 3.6 |
| A lane's first places lie in the lane; a step fetches its clients together; a poll's answer that repeats is not decoded; a worried client ticks every 20 ms and not every 5 | Not timed alone. In the second after a node had stood for 120 ms, ticks and polls had been a quarter of the load's CPU |

## The benchmark disturbed itself

- Each of seven loaders had every node gather its metrics twice a second, which was about 13 µs on the Xeon, in bursts. Hence `--skip-storage`.
- A loader has [one core](stalls.md). On the EPYC at 70,000/s the trades' p99 was 21 and 21 ms with fourteen loaders, and 41 and 63 with seven. At 56,000/s it was 13 and 22 against 8 and 20. Each loader has realms of its own, so their skew rose from 0.8 to 0.92. That keeps the sum of the squares of their shares.
- Loading left 1.6 GB of garbage, and so a collection fell into the measurement. It now comes before.

## Together

These runs on the EPYC had the same load, a calm host, and the changes against [stalls](stalls.md) too. No call failed, and the audits passed.

| Trades' p99, ms; the nodes' µs | 42,000/s | 56,000/s | 70,000/s | 84,000/s | 98,000/s |
|---|---|---|---|---|---|
| 0.7.0, one run | 13; 356 | 50; 289 | 1,229; 247 | | |
| This build | | 19; 207 | 19; 208 | 13; 192 | 23; 167 |
| Again | | 6.1; 215 | 7.3; 204 | 24; 189 | 148; 168 |

So it scored 0 and 70,000. **The target of 110,000 is missed.** [Performance](../docs/decide/performance.md#a-crowd-of-clients) has the present figures.

Smaller shapes ran three times in turn with 7955cc45, on nine nodes and each with its own load.

| | Before | After |
|---|---|---|
| One caller who waits, trades/s | 1,381, 1,344, 1,390 | 1,274, 1,389, 1,395 |
| 64 who wait, in 32 clients, thousands | 78.7, 82.0, 82.8 | 80.7, 84.3, 87.2 |
| 32 clients at 80,000/s: p50; p99, ms | 3.5 to 3.6; 10.4, 7.3, 7.9 | **3.9 to 4.0;** 6.9, 7.2, 7.7 |
| At 130,000/s: p99 | 31, 15, 15 | 15, 17, 10 |

I suspect the load's clock of that higher median. It began at 400 streams then, and I did not measure again with 600.

## The roofline, and what stands in the way

| Xeon, 15,000/s | Nodes, µs | Load, µs |
|---|---|---|
| The kernel, for clients' packets | 32 | About 33 |
| TLS, and Go up to the replica or the caller | 14 | About 35 |
| Replicas' steps | 50 | |
| Peers' packets, the log, flushes and the scheduler | 52 | About 7 |
| All | 148 | 75 |

Eighteen cores give each of 110,000 trades/s 164 µs, and a p99 of 10 ms needs about a fifth of that idle. So the budget is about 130. On the EPYC a trade takes 167 µs at 98,000/s, and the nodes use 14.4 cores at 70,000/s and 16 at 84,000. The load's 10.7 of 14 cores are no longer the limit.

If all of the 14 µs went, the rate would rise by a tenth. The kernel's 32 are spread over TCP itself: no function that I could avoid has over a tenth of them. On loopback a sender also does the receiver's TCP. So the rest must come from fewer packets, as with datagrams, or from the steps and the log.

## 5,000 clients

Their 15,000 connections did not fit in a quarter of 20,000 open files. Fixed shares with that much room would have taken over half of the tables' files from every node. One connection for each client would let a save that waits for memory hold up trades. So a crowd was let borrow from the other shares. Three nodes then held 15,470 files each, and served 5,001 clients with no error.

**That was taken out again** (it is a4fe8c0a). A model tester showed that nothing took lent files back: a node with a limit of 8,192 and a full port exited when it gained 380 replicas. Borrowing needs a way to close borrowers first. Until then 5,000 Go clients need a limit of over 60,000.

**That all are served within 10 s of reconnecting at once is missed.** I reset all connections of one node of 2 cores, under 4,000 trades/s. In three runs 15,000 to 29,000 calls failed, and some still waited 10 s for their end after 14 s. The clients' four cores were full, so this is a bound and not the node's own figure.

A handshake costs a node 0.6 ms, and it gives them one core. A client with no link also asks for the map by HTTP, which about doubles them. I left that, since such a client cannot tell a crowded node from a frozen one. With 25 cores of load, two tries never got as far as the reset: after 33 s only 13,200 of the 15,000 first connections were open. I did not find out why.

The storm showed two faults, which are fixed. A full port went through all its newcomers at every accept, which was a quarter of the node's CPU and is now under a tenth. And a caller that got no turn could be told that the server has no TLS.

## Tried, and wrong guesses

- **The heap on huge pages,** collapsed from outside in one node of three: no gain beyond the noise of 4%.
- **A late worker of the load rests every 2 ms.** I thought that it starved the reading of answers. After a pause of 1.5 s the load then needed about 10 s to recover, against 2 to 4.
- **I could not repeat the collapse** of [a paused loader](stalls.md), with or without the rule that a client keeps a connection whose bytes lie unread. [A likely cause](bugs/shared-readers-starved.md) was found later.
- **Closing a client's idle HTTP connections once it has a link** did not move that 13,200.
- **Not built: a record layer of our own** under TLS's keys. By the profile it would save about 7% of a node's CPU.
- I took the bare acknowledgements for a large part. They are about 3 µs of a node's time, by the profile.
