# Crowds of clients

With 500 clients and TLS the wide cluster's benchmark never recovered from its handshakes: it did 78 to 3,400 of 20,000 trades/s. When 5,000 clients connected at once, a node was judged slow and left its chains. And a node took at most 16,384 connections, of which each client had up to three.

## Why a storm fed itself

A client whose calls are slow polls for the map, every 20 ms at first. A crowded node keeps no connection for a poll, so each was a handshake, which costs as much as dozens of calls. Handshakes made calls slow. A dial also gave up after 2 s, which wasted what both ends had done, and joined the crowd again. And Go's scheduler gave thousands of handshakes the cores, ahead of the heartbeats.

| Change | What it ends |
|---|---|
| A poll goes over an open link if it can | Handshakes for clients that are connected |
| Only a quarter of the cores compute for new connections at once. Work that is begun goes first, and then the newest | Evictions, and work for callers that are about to give up |
| A dial that has reached its node waits about 10 s, and a full node is tried again after up to 4 s | Redials |
| A client that is short of CPU ticks its lanes less often | Sweeps of every queue |
| Gets share the connection of small writes, and the fixed cap is gone | The limit of 5,500 to 8,200 clients |
| Requests by HTTP are eight times as far apart as the quicker of the last two took, up to 8 s | Polls of clients with no link but the slow one |

The first five were not timed alone. For the last I counted the requests of 500 clients that began together, in a process with less than one core. They need 500 maps.

| Rule | Maps fetched | Their trades' p50 over 15 s |
|---|---|---|
| Without it | Not counted; about six for each link, by a profile | 5.3 and 5.6 s |
| Only clients that have never been let in hold back | About 4,000 | 0.8 to 1.8 s |
| They also have one poll at a time | About 3,800 | 0.26 s |
| And a client whose tick is late fetches none | About 3,600 | 0.48 s |
| **Every client, by how long its fetches take** | About 1,700 | 5 ms |

These are single runs on a crowded machine. I had guessed that newcomers made the storm. It was those who had one link: they suspected its node, and so asked the others by HTTP. Two quick fetches bring a client back to its usual pace, and one slow node cannot slow it, so a failover takes as long as before.

## What is shown, and what is not

[1,000 clients](parking.md#before-these-changes) that began together at 20,000 trades/s had a p99 of 5.6 ms or less from 2 s on. At 99f00971, with a first step that offered 30,000/s after 1 s, its p99 was 1.4 s in all three runs. The next two, at 40,000/s, had 66 to 116 ms and 6.9 to 9.9 ms. No call failed.

Two runs with 5,000, on four cores of a crowded machine in all, changed no chain. But the other clients lost 2,650 calls in the run where their process shared a core with the crowd, and 4 in the run where it shared one with the nodes. The crowd itself, on two cores, lost 95% of its trades in those 15 s.

## 20,000 at once

`scripts/storm.sh` at first printed nothing. It ended the cluster when the usual load had ended, and the crowd's audits then waited for it for minutes. The crowd also had four cores for over 40 core-seconds of handshakes. It now gets all idle time, and the cluster outlasts it.

I had guessed at three dials for each client. These are counts, one run each, of 2,000 clients on one core. Two are needed.

| Rule, each on top of the last | Dials for each client |
|---|---|
| The map comes on the connection that asked for the cluster's ID | 6.2 |
| That first poll waits as long as a new connection would, and its time is added to the survey's | 5.3 |
| The rest after a slow request counts from its end | 4.9, and 3.4 with 1,000 clients |

The first rule alone gained nothing: the crowd lost 6,400 trades against 5,700. A poll with no handshake is quick, so the client took the cluster for idle.

In one run on the wide cluster, 20,000 changed no chain, and their audits passed. They took 14 cores, and lost 30% of their own trades in 15 s. The other clients' load missed its start. In seven runs with 2,000 or 3,000 on three cores, they lost none.

In [one run at 99f00971](figures-of-0.6.0.md#a-wide-cluster) the others lost none beside 20,000, and waited 79 ms at most. No chain changed, and all audits passed. **But 261,701 of the crowd's own 300,000 or so trades failed,** on the 11 cores that it got.

## 1,000 clients that stay

At 70,000 trades/s on nine nodes, each connection has 23 calls a second. So a call is two packets and mostly a bare acknowledgement, and no relay could batch them: a whole client has one call in 5 ms. With 32 clients a call is about 0.6 of such a pair. At 20 µs a pair and 5 an acknowledgement, a trade's floor is 157 µs against 125, or 80% of the rate.

One node with 16,000 gets a second showed what comes on top, on a crowded Xeon:

| µs a call | Node, with 32 and 2,000 clients | Load |
|---|---|---|
| System calls | 11.0, 14.7 | 9.3, 10.3 |
| The rest | 14.3, 21.3 | 11.7, 23.5 |

The rest is cache misses, one after another, through the dozen objects between a stream and its socket. Those are now listed when it opens, and asked for together. Reflection finds them, since most belong to the standard library. With 1,000 clients, in three runs in turn, that alone took the node from 32.3-33.5 µs to 28.8-31.0, and the load from 0.49-0.52 cores to 0.46-0.48.

Three more changes were not timed alone:

- One goroutine tends all of a node's clients. Each had one that woke twice a second.
- Load processes divide their cores. Four had each run 14 threads on the same 14. At 40,000/s the load now took 8 cores in two processes and 6.8 in seven, against 11 on another host.
- The generator opens the connections for logins first. Each gets one login in 40 s, so a short run had measured their handshakes.

These are single steps of 3 s on nine nodes, with 20 players in a realm, before the prefetch and the last of those changes. With 32 clients the p99 was 9.5 ms at 100,000/s, and 12.1 at 120,000.

| 1,000 clients: p99 in ms at | 40,000/s | 55,000/s | 70,000/s |
|---|---|---|---|
| Two load processes | 55 | 12.7 | 103 |
| Seven | 10.0 | 28 | 80 |
| Two that collect no garbage | 8.6 | 11.6 | 40 |
| Two, with no saves or logins | 7.1 | 19 | 10.2 |
| Two, with the client in rounds | 16 | 13.0 | 93 |

## A client in rounds, not kept

Commit 696547a5 has all links of a process read, and written after their pause, by a node's kind of loops on a clock of 300 µs. That saves a goroutine's wake, a timer and an empty read for each packet. This is one run of each on twelve nodes with 32 clients.

| The load's cores; p50; p99 | 40,000/s | 100,000/s | 130,000/s |
|---|---|---|---|
| **A goroutine for each link** | 4.6; 3.4; 5.7 | 7.1; 4.6; 10.5 | 7.8; 5.4; 12.3 |
| Rounds | 3.8; 3.8; 7.3 | 6.7; 5.5; 11.3 | 7.2; 6.8; 12.7 |
| Rounds, and no caller writes | 4.3; 4.1; 6.6 | 6.7; 5.7; 10.4 | 7.0; 7.1; 12.4 |
| The first, with a tenth of the collections | 4.8; 3.4; 5.9 | 7.5; 4.7; 8.7 | 7.9; 6.3; 16.6 |

I had expected a fifth. But Go's own poller gathers as much once its cores are busy, so rounds save 5 to 10% there, for a millisecond or more. For the same reason, full cores do not show that the load is the limit: it went from 100,000/s to 130,000 on 0.7 more.
