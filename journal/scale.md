# What broke at each size

The later figures and the machines are in [the figures of 0.6.0](figures-of-0.6.0.md#separate-machines), and earlier ones at the end of this page. Every number here is from one run.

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

## 872 nodes on one machine

I had blamed the misses with 2,592 nodes on full cores, and stopped there. 872 real nodes with 2,616 shards and TLS fit on 16 cores of
one machine, at 8,000 trades/s, and failed the same way for free: after a rack's return, calls timed out for 15 s.

The logs showed one node learning of an epoch 9 s after its neighbour. The profile had 11% in `Map.With`: **each preview copied the records of all
nodes**, so the design that was to send a node only its own news still cost it work in proportion to the cluster. The heralds did that twice for
each of 60 updates a second, fell behind, and their previews waited in the socket behind the updates.

| Each added to those above | Longest wait after the return, s | A node's longest lag behind its neighbours, s | Calls failed |
|---|---|---|---|
| Before | Timed out; 9.6 | Over 9; 6.4 | 744; 0 |
| The map is joined with previews only on demand, and shares unchanged nodes | 2.7; 4.8 | 1.5; 2.6 | 0 |
| A herald asks for each update (33f278c) | 2.1 | 1.2 | 0 |
| Half as many updates; beats written from the tick; the client redirects only changed shards (580c5e3) | 2.0; 0.8; 1.7 | 0.9; 0.7; 1.2 | 0 |

The loss of the rack itself did not improve: 1.2 to 1.6 s before, and 1.4 to 1.9 after, with all cores full. Writing the beats from the tick showed no gain that I could tell from noise.

An hour later the machine was nearly twice as slow, and I ran the first version and 1a5dbeb in turn, three times each. The first never gave a result: its load did not
finish, and the cluster was not whole 28 s after the return. The last was whole each time, with waits of 4.4 s, 8.3 s and once a time-out, for 9 calls.

## 2,596 nodes on 236 machines

This was the largest cluster that I could have for a second run. The leader was no longer the limit: it had no unplanned election, and a cold start took 11.5 s.
But some nodes were evicted every second with no fault at all, and after a rack's loss about 100 chains were closed at any time.

The samples showed why. An idle machine sent 2,400 packets a second, which took a quarter to a half of its core, two thirds of that in the tunnel. After the rack's loss
it was 4,200, since each stand-in is a new neighbour, and the slowest machines had nothing left. Their nodes' syncs then looked like stalled disks. My rehearsal on eight
machines had shown a wait of 1.5 s with no fault. I put it down to the checker's load, which was a mistake: it was this.

[Signs of life](signs-of-life.md) has what followed.

## The load machines were the tail

Back on a dozen machines, p99 was 25 ms at a tenth of Kestrel's load, with 7 of 48 storage cores in use. Reads waited as long as
trades, so it was not the disk. This time I wrote a relay that passes a few bytes over five plain TCP hops, and ran it beside the load.

| Seen from, while four load machines ran | Trades' p99, ms | The relay's p99, ms |
|---|---|---|
| A load machine of 2 cores, at 27,450 calls/s | 23 to 30 | 18 to 26 |
| A machine of 2 cores with one realm's 10,000 calls/s | 8 to 9 | 6 to 8 |
| A load machine of 4 cores, at 27,450 and at 54,900 calls/s | 9; 10 to 11 | |

So two cores were too few for a load machine's tunnels, although the client used 0.3 of them. I had earlier concluded that the load
machines did not queue, because an idle client saw the same waits. A bare probe would have told me more than those three
variants of the node's writes did, and sooner.

On 120 machines the relay alone has a p99 of 12 to 20 ms under Kestrel's load, against 18 to 22 for trades. No change to Catena reaches 10 ms
there, short of fewer packets or fewer hops.

The second power loss of the whole cluster did not show the time-outs on open shards again: errors ended in the 2 s in which the last shards
opened, and the logged replays that I looked at took under a second. One snapshot was begun during that recovery, and its chain became whole without it being installed.

## A growing shard, before the faster cold reads

From before commit 919ae8e, with each row on other machines. The peak on the largest shard has since risen from 28,000 to 131,000.

| Players | Database | CPU at 700/s | CPU at 5,000/s | p99 at 5,000/s | Peak | CPU at the peak |
|---|---|---|---|---|---|---|
| 70,000 | Fits in memory | 1,240 µs | 222 µs | 10 ms | 216,000/s | 12 µs |
| 3 million | 1.2 GB | 1,400 µs | 276 µs | 12 ms | 91,000/s | 66 µs |
| 15 million | 5.0 GB | 1,410 µs | 326 µs | 30 ms | 28,000/s | 129 µs |

## The first run on 120 machines

These runs are from before commit b7ecccd. 120 machines of 4 cores in 4 racks held 600 shards, with one node of `--memory 8GiB` each. 40 more machines made the load, and three ran the membership service. Each load machine had 1,000 realms of 1,000 players, and chose among them by Zipf 0.99. In the first row a 41st sent 8.5% of the calls to a single realm, which is the top realm's share of one Zipf over all 40,000.

| Load | p50 ms | p99 ms | Storage cores | Target |
|---|---|---|---|---|
| 400,000 trades/s and 800,000 reads/s, three times 15 s | 12 to 13 | 30 to 39 (reads 24 to 28) | 83 | p99 10 ms: **missed** |
| A tenth of that | 5.0 | 21 | 58 | |
| 400,000 trades/s | 7.9 | 30 | 84 | |
| 1 million trades/s | 11 | 32 | 93 | |
| 2 million trades/s | 15 | 38 | 94 | Rate held; p99 10 ms **missed** |
| 4 million trades/s | 25 | 83 | 117 | |
| 8 million trades/s, 0.14% failed or shed | 39 | 166 | 144 | |
| The peak, twice 12 s: 13.4 and 12.8 million trades/s | 68 | 815 | 181 | |

The cores are those of the Catena processes, out of 480. The tunnels and the kernel took more than that again at 400,000/s. A write crosses the network five times, so much of the wait is the tunnels', but no run on a real network has shown how much.

**Data.** Each of the three runs (with reads, the rates, the faults) loaded 40 million new players and kept the earlier ones. The disks held about 40 GB in all at the start of the first and 450 GB in the last, logs included. That is far below 3 TB three times over.

#### Faults at 400,000 trades/s

| Fault | Longest wait | What followed | Target |
|---|---|---|---|
| A rack is cut off for 5, 10 and 20 s | 727, 605 and 563 ms | No snapshot. Whole 2 to 4 s after each return | 1 s: met |
| One disk is capped at 10 operations a second for 15 s | 949 ms | The node was let back in twice while still slow, at 611 ms each | 500 ms: **missed** |
| A rack loses power for 10 s | 693 ms | Whole 7 s after the restart. Six snapshots, for chains that also lacked the slow node | 1 s: met |
| A machine is destroyed | 577 ms | Its 15 replicas were rebuilt 3 s after the grace, set to 60 s | 500 ms: **missed** |
| All 119 machines and the membership service lose power for 8 s | Calls timed out | Every shard was open 5 s after the restart, and whole after 11 s | Nothing lost: met |

The audit of all 40 million balances passed, and so did `promisecheck`, which recorded 626,649 calls beside the load. After the last row a few thousand calls still timed out while their shards were open; the cause is not known.

## The old failure detector against the new

"Before" is commit 919ae8e. Each pair of runs used the same machines. "After" also has that period's changes to the store and the commit path. Machines vanished by a cut of their network. Calls time out after 10 s. Times are the longest wait at any client.

### 120 machines of one core

600 shards in 4 racks, with `--memory 2GiB`, and 12 load machines with 100,000 players each. "After" is df3aae2. The peak was about 800,000 trades/s. At half of it the machines were 80% busy, mostly with their tunnels, and the longest wait with no fault was 200 to 650 ms.

| Fault | Trades/s | Before | After | Target |
|---|---|---|---|---|
| A machine is destroyed | 48,000 | 527 ms | 404 ms | 500 ms: met |
| A machine is cut off | 396,000 | 618 ms | 452 ms | 500 ms: met |
| A disk is capped at 10 operations a second for 15 s | 48,000 | 1,129 ms, and let back in again and again | 386 ms, once | 500 ms: met |
| | 396,000 | 1,025 ms | 551 ms | **Missed** |
| A rack is cut off five times, for 2 to 20 s, 4 s apart | 48,000 | 581 to 788 ms | 496 to 669 ms | 1 s: met |
| | 396,000 | 878 to 1,458 ms | 787 to 1,036 ms | **Missed** in one of five |
| Until whole after the last return | 396,000 | About 5 s | About 4 s | 30 s: met |
| 90 machines each run 30 busy loops for 30 s | 396,000 | 25,600 new epochs; 8.9 million errors | 630 new epochs; 5.1 million errors | |
| Until whole after that | | About 23 s | About 7 s | |
| `catena verify`, with about 0.7 GB on each machine, logs included | None | 28 shards in 9 s | All 600 in 8.5 s, at 644bdd1 | |

No snapshot was copied at 396,000/s, and every audit passed. So did `promisecheck`, which ran beside the "after" runs at that rate. A run at 644bdd1, one change earlier, was worse: 755 ms for the disk, 765 to 1,285 ms for the rack, 1,719 ms at its last return, and whole after 15 s.

### Thousands of nodes on 72 machines

This stands in for 1,000 machines. The nodes are real, and the leader's work is what it would be there. But 36 nodes shared two cores and one disk, which were half busy before a fault and full during a repair. Each node had `--memory 160MiB` and six replicas. Eight load machines offered 8,000 trades/s, and the members had 4 cores. "After" has the planner of ded355b.

| | Before, 2,592 nodes | After, 2,592 nodes | After, 1,008 nodes | Target |
|---|---|---|---|---|
| Cold start, until whole | 53 s | 15 s | 3 s | 30 s: met |
| The leader with no fault: cores; packets sent a second | 0.5; 12,600 | 0.3; 6,300 | 0.15; 3,700 | One core: met |
| 3% of the nodes vanish | 3.1 s | 1,025 ms | 403 ms | 1 s: **missed** at 2,592 |
| They return | 3.6 s | 3.3 s | 84 ms | |
| A quarter vanish | Every shard was unavailable after 25 s | 99% were open after 6 s; some timed out | 920 ms | 3 s: **missed** at 2,592 |
| They return | No shard was available 30 s later | 97% were whole after 27 s, when the record ends | 1,025 ms; whole in 3 s | 30 s: **not shown** at 2,592 |
| Errors in that run | 268,000 | 136 | 0 | |
| A quarter vanish, and the leader is killed 0.5 s later | | | 1.9 s | |

The audit and `promisecheck` (121,469 calls) passed with 1,008 nodes. The runs with 2,592 were stopped before their audits.
