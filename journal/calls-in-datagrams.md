# Small calls in datagrams: the client

[The session and the node](datagrams.md) have an entry of their own.

**The crowd** below is `scripts/crowd.py` on five nodes of 2 cores, with 834 clients in six loaders of one core. The machine was an EPYC that others shared, and the same build took 15 to 26 µs for a call in different hours. So variants of the client ran side by side in one run, each in two or three of the loaders. All figures are of single runs unless they say otherwise.

## Who repairs a loss

The prototype sent a call again on the stream after 50 ms. That put it in doubt, sent every slow call twice, and had a p99 of 57 ms at 1% loss. I did not build it again.

Instead a session delivers each frame once, or its stream ends. A lane so cannot tell which way an attempt went. Its tags, its doubt and its flow are as they were. It does one new thing: when an attempt is late, it has the session **check**, and both ends then send on the stream what the other lacks.

A write takes a datagram if it fits one, unless the link has slack. No rule about busy links was needed, since their batches do not fit. Clients inside nodes use none: their calls have company, and tests cut their links with proxies for TCP.

| The same build | Stream | Datagrams |
|---|---|---|
| One caller who waits, mean µs of a write; of a get. Turns of 40 calls, with the tail's answers | 696; 574 | 607; 575 |
| 64 who wait, thousands/s | 97, 99 | 101, 109 |
| The same in 32 clients | 90, 83 | 96, 83 |
| 32 clients at 100,000/s: the load's cores | 3.0, 2.9 | 2.6, 2.5 |
| 32 clients with 2,000 in progress, thousands/s | 337, 411 | 368, 400 |
| A hot key, thousands/s | 99, 79 | 101, 97 |
| Longest wait with a node killed; frozen, ms. No call failed | 30; 275 | 28; 278 |

At the end I ran the client from before datagrams and the new one in turn against new nodes, five times each. A hot key did 96 to 134 thousand/s against 95 to 131, and one client with 20,000 in progress 0.92 to 1.11 million against 0.95 to 1.14. Whichever ran second was mostly the slower. 64 callers in 32 clients did 108 to 125 thousand against 119 to 149.

Before the tail answered, separate runs of one caller's trades were 0 to 25% slower with datagrams, in five pairs. A trace showed no cause, and gets in short turns show no difference.

## When to check

A check costs a round trip on the stream, which is more than the call did. A stall of one node makes the calls of all clients late at once.

| Rule | What it did |
|---|---|
| After 20 ms, or TCP's estimate of the usual time if that is longer | A collection of 75 ms on one node set off the checks of the whole crowd. Their cost kept calls slow for 300 ms. Of the first 67 checks in one run, 61 "repaired" an answer that had only been overtaken by the report |
| After 100 ms, and after 20 only once the client has seen a loss | At 1% loss, new clients with 10 calls a second had a p99 of 102 ms against TCP's 27 |
| So a new client begins with 20 ms | 24 against 28. But 200 calls a second on one link had 21 against 4.5, since TCP sees a loss by the packets behind it |
| And 1 ms on a path that has just had a loss | The table below |

An answer whose datagram comes after the report no longer counts as lost. A call is also checked when half of its time is over, and when it ends unanswered ([why](bugs/early-end-hid-a-blocked-path.md)).

The client's polls for the map had the same fault. They began after 50 ms, though no silent node is replaced before 100. They now begin after 100, which also halves the ticks of a sound client. I did not time that apart from the checks.

| p99 in ms at 1% loss each way, in a client's first seconds; no call failed | Stream | Datagrams |
|---|---|---|
| 100 clients with 10 calls/s each | 28; 30 | 22; 23 |
| 30 with 33 | 23; 25 | 8.3; 10 |
| 4 with 200 | 4.1; 3.6 | **7.4;** 3.7 |
| 1 with 2,000 | 0.9; 15 | **1.5;** 5.3 |

The first figure is with those rules, and the second with the session's [later ones](datagrams.md), by which a gap among the answers starts a check too. A busy path is left after about three losses, for a time that doubles. A client that has seen no loss for 500 answers pays 100 ms for the next on a sparse link, where TCP takes 25 to 45.

## The cost of the load

| Change | Its own gain |
|---|---|
| Datagrams | 88 µs for a trade at 40,000/s, and 79 at 48,000/s. Part of that is the rate |
| The shared readers get their clock by arrivals, and not by 600 streams | Datagrams had taken the clock away, since a loader then has only 139 busy sockets. Waking the loaders fell from 5.5 to 2.4 points of the nodes' profile. On a real network the nodes would not pay for that at all |
| A lane and a session ask for the next objects together | Little or none: the client's own code had 34 of 62 points before and 34 of 65 after. The waits moved into the prefetches |
| The later checks and polls | Not timed alone |

A call now takes 15 to 22 µs of a loader, and a trade is three calls. At 11,000 trades/s in each loader, calls leave 0.22 ms late in the median, and 0.5 to 1.7 ms at the 99th percentile. Fourteen loaders at that rate offer 154,000.

Over two fifths of the cost is the kernel's, where on loopback the sender also does the receiver's part. Most of the rest is waiting for memory, since a loader goes round more than a hundred clients. A process with one client has all that in its caches.

## A loader that stayed late

After a step beyond its limit, one loader's calls still took 10 s in the next, calm one. [Its cause](bugs/shared-readers-starved.md) was that the shared readers gave way. It may be the collapse that [stalls](stalls.md) and [lone calls](lone-calls.md) could not explain.

## Saves

A save's p99 is 24 ms at any rate because a head that has small writes takes large ones only every 20 ms ([waves](waves.md)). The client has no part in it.

Saves do hold up trades. At 50,000/s the nodes took 138 µs for a trade and its p99 was 7.9 ms. Without saves that was 110 µs and 3.2 ms. The host took 3.9% of the CPU in the first run and 0.6% in the second, so the gap in the p99 is a bound.

## Tried, and wrong guesses

- **Left as they are,** after a model's review: repaired calls count in the usual time, which TCP avoids, but a path with many is soon left. And a silent stream is kept for as long as its client's port has anything unread.
- **I took the saves' 24 ms for a timer of TCP,** whose least wait here is 20 ms too.
- **One port for each client** was cheapest, but one goroutine then ran all its callbacks. A client now has one for each core, up to 16, [unless its process has many](bugs/ports-took-the-files-of-streams.md).
- **One port for all clients of a process** would save the load perhaps a sixth, by its profile. Only a benchmark has many clients in a process, and it would flatter the nodes too. Not built.
- **Connecting before loading,** so that the clients' memory lies close together: 24.2 to 25.0 µs against 24.5 and 25.1.
- **Huge pages for a loader's heap** took over 10 s to set up, so those loaders missed the start and gave no figure.
- **A late worker sleeps between its bursts,** so that answers are read: in an overload its gets took 287 and 417 ms, against 106 to 176.
- **Gets of 200 to 800 ms in the step after an overload** were my own probe's. It counted the earlier step's last calls.
