# Slow nodes: early eviction against false eviction

## The problem

A chain waits for its slowest member, and the detector knew only silence and a disk that finished nothing. `torture slow` on d587147,
with 8 nodes on 8 cores at 13,000 trades/s of Kestrel's shape, and the same on a like machine afterwards (8f2a1b8):

| One node | Before: p99 from 2 s on, ms; calm 5 to 10 | After; calm 14 to 18 |
|---|---|---|
| Syncs 20, 50, 150 ms slow | 51, 111, 311 | 18, 74, 17 |
| Packets 20, 50, 150 ms slow | 51, 115, 328 | 31, 47, 14 |
| Reads 20, 50, 150 ms slow | 7, 13, 7, with waits of up to 760 | 13, 20, 14, with waits of up to 71 for the last two |
| 2% of packets lost | 344 | 15 |
| Stopped for 40 ms in every 50 | 47 | 14 |
| Longest wait for a kill, a freeze, a cut, a stalled disk | 104, 266, 271, 326 | Worst of five: 137, 153, 168, 145 |

In the two cases of 50 ms the node had gone after 1.1 s, and chains without it were as slow. On 16 cores they gave 7 ms. The two columns
differ by other work too, and I did not find why the calm p99 rose. Measuring alone (976f548) cost 2 to 6% of CPU a trade in two pairs of runs, and a sixth more when idle.

## What is measured

| Option | Verdict |
|---|---|
| The head times each member's part of a commit | A member's mark includes its predecessor's, and an evicted node has no commits. Not built |
| The leader gets every link's figures | Heartbeats would grow with the neighbours, and the leader's packets are the limit at 1,000 machines. Not built |
| Each node sums itself up in five gauges, and the leader compares | **Chosen.** Heartbeats have a fixed size, and each is compared with at most 32 peers |

A node reports the least and the most of its last four readings. Its least is held against its peers' most, so a common cause raises the limit
before anybody crosses it. The price is that one slow link is not seen: a node reports what more than half of its links have.

## Real TCP

Streams ask for a least retransmission time-out of 20 ms. With 1% of all packets lost, the p99 went from 393 to 47 ms on loopback. On twelve machines,
with a calm p99 of 40 to 43, it went from 86 to 55 ms, and the longest wait from 253 to 132. Neither build evicted a node there. Only Catena's own streams get the option, since a
peer without it delays its acknowledgements for longer than that. A lost SYN still costs a second.

## Early against false eviction

Twelve machines of 4 cores at 40,000 trades/s. A round trip took about 3 ms, and the calm longest wait was 60 to 170 ms.

| Time-out | Longest wait for a freeze, ms | Sound nodes evicted, in 50 s of 1% loss and a minute without | Evictions of one machine with hiccups, in 140 s, with `--slow-from 1s` |
|---|---|---|---|
| Fixed 250 ms (d587147) | 410 | 0, in 30 s of loss | Not run |
| Following the waits (chosen) | 193 to 289, and once 388 | 0, in three times 30 s of loss | Not run |
| Fixed 100 ms | 233 | 0 | 9 |
| Fixed 60 ms | 228 | 0 | 11 |
| Fixed 1 s | 1,505 | Not run. A cut of 0.6 s evicted nobody | Not run |

Under 100 ms there is nothing to gain, since a neighbour needs three ticks of 25 ms. A low fixed time-out also makes ordinary lateness look like an overload,
which forgives failures. That is probably why that machine came back within a second each time. Left to itself the time-out was 100 ms when calm, 150 to 185 ms under 1% loss, and mostly 250 ms in an overload.

**The false evictions were of disks, under overload.** Offered 240,000 trades/s and then all that they took:

| Build | Evictions | What they were |
|---|---|---|
| d587147, 70 s | 3 | Stalls of 250 to 400 ms. An earlier sitting had 19 |
| Peers alone, 70 s | 13 or more | Mostly two weaker disks, from stalls of 75 ms on, and for syncs of 35 to 70 ms against 8 to 16 |
| A node's own writes excuse its waits (3a53aaf), 70 s | 0 | |
| The same after large values were written only once, 70 s | 3 | The weakest machine: round trips, syncs and reads of about 100 ms, against 6 to 22 |
| A strained cluster applies the margin twice (455a072), 110 s, up to 390,000 offered | 1 | A disk that finished nothing for 1.6 s |

**I thought that comparing with peers would cover an overload.** It does not: queues differ far more than speeds, and the weakest machine looks just like a bad one.
I considered a load that is high for that node by its own history. But a disk that is bad from the first write would then be excused for ever. So `easyWrites` and `modestDisk` are constants,
chosen from these machines, whose nodes wrote about 27 MB/s at Kestrel's peak and 160 under the flood. The price is a later verdict on a disk that dies under heavy writes. I did not measure that alone: `disk-stall` on 8 full cores took 400 to 570 ms, and in two cases over a second, when the other chains were as slow.

**Evictions with no fault injected** came to 9 in one calm run of 7 minutes, 8 of them of one machine whose syncs took 12 to 57 ms for spells. The p99 was 33 ms while it was out
and 120 to 180 while it was in, so I left the floor at 10 ms. The harm came from a return: after 15 s the logs no longer reached back, it took nearly all its shards' snapshots at once, and
waits reached 1.3 s. A node that writes heavily now fills two gaps at a time (8f2a1b8). That has run only in the model.

## Wrong at first

- **A delay of 150 ms sets in as a silence.** The node was evicted, let back in after 0.5 s, and held each chain that it entered for up to 1.6 s. After a brief silence it is now on trial. The longest wait became 241 ms.
- **A cut looked like loss, and a freeze like a long round trip,** which kept a returning node out for up to 10 s. A link now forgets both at a silence.
- **With rare heartbeats the first node to report a common cause was evicted.** A verdict now waits one interval.

## Stand-ins linked in advance

Not built. On the twelve machines, without TLS, a new link took 5 to 22 ms. In two failovers the first chains opened 28 ms after their epoch was committed, and the last after 70 ms.
So links could save at most about 40 ms of a wait of 200 to 290, and would cost beats on every spare link, which [were the limit](signs-of-life.md) on crowded machines. With TLS and thousands of nodes it may pay.

## Each rule taken out in turn

I removed each of 31 rules and ran the planner's model. For 12 of the first 29 no scenario got worse. I then looked for a scenario for each, and found one for all but the last row, so no rule went.
They are in `rules_test.go`. These are scenarios made to need the rule, which shows that it works, but not how often it matters.

| Without | The scenario then has |
|---|---|
| The median node's lateness; brief silences; ended stalls; ended cuts | 389, 661, 516 and 140 needless epochs |
| Limits that follow the usual lateness; the usual disk waits | 219 and 345 |
| Own writes as an excuse; strain; peers of like load; the rack; one interval's wait | 26, 7, 9, 21 and 54 |
| The memory of peers' slowness | 406 epochs against 135, when slowness follows a shard |
| A trial after a stall; after a brief silence; judging it by the worst reading | 14 and 18 epochs against 6; a fitful node returns |
| The 16 trial writes; a stall that many share | A bad disk returns; chains never become whole |
| A new leader's 20 s; leaving out its own pause | Changes after the leader's pause |
| A full-length proof of an early cut; a returning node's word ignored; guilt; parting | 9 and 1 needless epochs; the innocent end goes; the racks' test fails |
| An unanswered probe | A wait of 440 ms, not under 380 |
| A neighbour's vouching; a higher stall limit for a slow node | A working node shown as down; 100 changes of state in 10 s |
| The back-off; one strike for a spell; none in an overload; a chronic node's grace | 192 epochs a minute; a late return; a lasting hold; 216 epochs |
| Half a second's hold after a failure | Nothing: the model has no TCP. Kept, and not tried on real processes |

## `rack-flap`

It did not get to its 500 ms. At 20,000 trades/s on 16 cores its five flaps took 0.8 to 1.8 s at 8f2a1b8, and 1.5 to 3.0 s at 455a072, each in one run on a machine that others used.
On 8 cores, which were full, d587147 took 2.2 to 4.0 s and 9f8f64c 1.6 to 3.3, with one node short because its port was taken. No run copied a snapshot for a flap, and all were whole within 8 s.
