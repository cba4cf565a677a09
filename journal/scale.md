# What broke at each size

The figures and the machines are in [docs/scale.md](../docs/scale.md). Every number here is from one run.

## The simulator
Nothing broke with 120, 1,000 or 3,000 nodes (4, 2 and 2 seeds). It models no limit on a machine's packets, which
turned out to be the limit that mattered.

## A dozen machines
**Latency.** With 2,000 calls a second on 12 nodes, p99 was already 13.5 ms. At 120,000 it was 34 ms, while Catena used
under one of a machine's four cores. I guessed that the writes between nodes filled the tunnels, and tried three
ways to make fewer. None helped, so none was committed.

| Variant, at 120,000 calls/s | Writes to peers for each of one load machine's trades | p50 ms on the two load machines |
|---|---|---|
| As built | 5.9 | 15, 17 |
| Nagle's algorithm on dialled connections | 5.8 | 17, 20 |
| A pause of 1 ms after each write | 2.8 | 16, 21 |
| A pause of 3 ms | 1.2 | 18, 21 |

The servers used 10 cores in all four. My next guess, that the load machines queued, was wrong too: an almost idle
second client saw the same waits as the busy one. What did matter was the number of clients, since each has its own
packets: 40 gave a p50 of 24 to 29 ms, and two gave 14. Half of a node's profile was system calls and futexes.

**A returning rack cost more than its loss:** 965 ms against 485. A returned node logged that it could not hear four
neighbours, over a second after they were back in its chains. A link made a new stream only while its peer was a silent
neighbour, so after an eviction the old stream waited for TCP's back-off. A peer that left in silence now gets a new
stream when it comes back. On 120 machines the returns then cost at most 434 ms.

## 100 one-core machines
**Clients kept opening connections.** A client with a call older than 50 ms polls for the map every 20 ms, and asked a
random node each time. On these machines that is the normal state, and the load machines' sockets rose by about 200.
With thousands of nodes nearly every poll would be a TLS handshake. A client now has three favourites.

**The map's broadcast would not fit.** One machine sent 234 MB/s in a bulk test, and the membership benchmark sends
about 400 MB when a quarter of the nodes fail. So the broadcast is paced, and a node that waits gets its own chains
first (b7ecccd). I checked that with the pace cut to 2 MiB/s: the three faults cost 0.9, 1.8 and 1.5 s, against 0.7, 1.5
and 1.5 s with no pacing. I never ran 1,000 machines without it, so its gain there is not measured.

## 120 machines of 4 cores
Nothing had to be fixed then. Three things stayed open, of which the first is [now fixed](failure-detector.md#a-slow-disk-must-prove-itself):
- A disk capped at 10 operations a second looks healthy once its node has no chains. The node was let back in twice,
  and stalled its chains again each time. It was still held out 15 s after the cap ended, when a rack lost power, which
  left six chains with one full copy.
- After the whole cluster's power loss, a few thousand calls timed out in the 6 s after most shards were open. Their
  number differed between clients, and the nodes logged nothing. I did not find the cause.
- The first load made one healthy disk stall for 350 ms, and the peak another. Both nodes were evicted and came back.

## 1,000 machines
**The membership service could not keep a leader.** The cold start took 30.5 s and went from term 4 to term 18. The log
said "stepped down to follower since quorum is not active", and the members' machines had retransmitted 16,000 to 28,000
segments. The leader's machine sent 23,000 packets a second while idle, mostly acknowledgements of heartbeats, and never
passed 25,000 over five seconds. So any repair delayed Raft's messages past its 400 ms. Each new leader was then greeted by
2,619 nodes at once, and fell in its turn.

I had tested the leader with 20,000 heartbeats a second on the 100 machines, seen 0.57 cores, and thought it enough.
That test had no repair in it.

The change (e447b93) halves the heartbeats, slows the broadcast from 100 to 64 MiB/s, and gives Raft 0.5 ms of patience
for each node. I made all three at once, for a second round on the same machines, and cannot say which did what.

| | Before | After |
|---|---|---|
| Cold start | 30.5 s | 13.7 s |
| The term after it | 18 | 5 |
| 30 machines vanish: longest wait | 8.7 s | 4.6 s |
| 250 vanish: until 98% of their chains were open | 7.7 s | 5.6 s |
| The calls that failed then | 236,000 | 3,500 |
| They return: changes of leader, and the time until whole | 14, and not whole after 25 s | 1, and whole after 24 s |
| The calls that failed then | 10,000 | 307,000 |

The last row got worse. A return publishes thousands of epochs at once, each chain stalls until the service has
recorded its epoch as open, and the slower leader takes longer over that. In the first round the planned kill of the
leader did not happen, so only the second has that case.

That led to the redesign in [the membership service](membership-service.md#sending-the-map) and [placement](placement.md#letting-a-rack-back-in).

**Throughput for each machine** was 57% of the 100 machines' in the first round. The load machines sent half as many packets
with the same full core, so I suspected the tunnels and ran the reference again on 100 of the same 1,000. It made 310,000
trades a second, not 463,000. The other 900 were idle then, so this is not a perfect control either.

## 2,592 nodes on 72 machines
I meant to measure the redesigned leader here, and expected it to be the limit again. It was not: no run had an unplanned
election, not even the old version's. The storage machines were. A rack's loss opens 3,900 databases and makes thousands of TLS
handshakes, which filled the 108 cores that were left. That made the run a test of overload, which the new rule for it failed.

| Variant | New epochs a second, 10 s after a rack was cut off | Unavailable shards, 25 s after its return | Errors |
|---|---|---|---|
| 919ae8e | 1,800 | All 5,184 | 268,000 |
| Time-outs follow the median node (0bb3003) | 1,100 | 1,800 | Over 6,000 on one load machine of eight |
| Stalls and cuts that ended count too | 1,100 | 900 | 23,600 |
| So do brief silences (ded355b) | 70 | 90 | 136 |

[The failure detector](failure-detector.md#overload) has the reasoning. Each version ran once, on the same machines.

About 50 shards still waited for up to 10 s. I suspect that the time-out for cuts had fed on itself, and changed that (644bdd1), but
could not run this size again. With 14 nodes on each machine nothing was full, and no epoch was needless.

A stand-in is still a new peer for at least one survivor. A neighbour is preferred, but a node in a large cluster has only four.
Links kept warm to a chosen stand-in would spare the handshake, and would add to every node's keep-alives. I did not build them.
