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

Later runs are in [a rack's failover](starved-leader.md).

## On twelve machines

Twelve machines of 4 cores, in four racks, took Kestrel's shape at 40,000 trades/s from three others, at commit 8f2a1b8 and without TLS. Their network was tunnelled through their own cores, so the calm p99 was 33 to 74 ms, and the calm longest wait 60 to 170 ms.

| Fault | Longest wait, ms | Replaced after | p99 from 2 s on, ms |
|---|---|---|---|
| A node is killed, three times | 160 to 237 | At once | 37 to 47 |
| A node freezes, five times | 193 to 289 | At once | 40 to 52 |
| A node is cut off, twice; a rack is | 198, 202; 251 | At once | 35 to 45 |
| One node's packets are 20, 50 or 150 ms late | 138, 213, 241 | 1.3, 1.3, 0.3 s | 49 to 52 |
| It loses 2% of its packets | 98 | 1.3 s | 40 |
| It is stopped for 40 ms in every 50 | 160 | 1.6 s | 52 |
| Its disk is capped at 200 operations, or 10 MiB, a second | 249, 332 | 0.3 s | 33, 49 |
| All nodes lose 1% of their packets | 132 | Nobody | 55 |

At 455a072, 110 s of overload replaced one node, whose disk had finished nothing for 1.6 s. Four minutes at 80% of the peak replaced one twice, for stalls of about half a second. With no fault injected, machines whose disks had spells of 12 to 60 ms for a sync were replaced during those spells.

## The second round

### Overload still evicted

I logged each change of a node's state with its gauges.

| What I saw | The change | Afterwards |
|---|---|---|
| A gateway with 0.2 to 0.5 of its cores in use and waits of 12 to 77 ms for one fell silent for 185 to 280 ms | Its own waits for a core excuse a pause, 16 times over, and 64 times if it is alone in its work | One change of state in a like run, and no failure. See below for a fuller machine |
| Eight nodes on five cores at 80% of the peak: three silences of 0.4 to 1.1 s in twelve minutes | Eight times the median node's waits excuse one | None in 30 minutes. The run with 0.1% loss had none even before |
| Twelve machines: one stall of 1.6 s in an overload, and two of 0.5 s at 80% | Strain applies the margin to a node's writes, and to the disks' lasting queues | None in 200 s at 80% and 100 s of overload on one set of machines. On a second set, two at 80% (one machine, 0.7 and 0.4 s, at 50 to 60 MB/s) and one in the overload (3.7 s) |
| While a third of the disks had stalled in the last 5 s, any disk got 5 s | Four times those disks' stalls, one that goes on included | A dead disk is found in under 2 s in the model |
| Any strain put the silence back at 250 ms, and nodes learnt of its end up to a second late | No step. The limit follows the waits | Worst freeze on 16 cores: 134 ms, against 211 before |

I left the last three stalls alone. To excuse them, `easyWrites` would have to come down to about what Kestrel's peak writes.

**The contract's tests keep their time-outs of 10 s.** With the defaults, on 15 cores at a load average of 90, three runs replaced one node. With the race detector one run replaced them over a dozen times.
Those nodes went from idle to silent for 130 to 900 ms, with no gauge raised before. Nothing outside the process tells that from a freeze, which is to cost 150 ms.

### One slow link

| Option | Verdict |
|---|---|
| Report it as a cut | A cut shortens a chain that has no spare, and each neighbour of a slow node would report one. Not built |
| Each node names its slowest link if that is alone in being slow, and both ends must agree | **Chosen.** Heartbeats keep their size |

The ends go on measuring the link after they have parted, so they do not have to meet to learn that it is well. Two things were wrong at first. On twelve flooded machines pairs of nodes were parted about 30 times in five minutes.
I had not logged whether as slow or as cut, so heavy writes now excuse both, and the next run had none. And on a noisy machine the ends met again, so a link that is slow now stays so on one end's word.

### A stuck replica

The other members could have asked for a new epoch, which a stuck replica would then fail to take. But they have nothing waiting if the head is the stuck one, and a database that applies nothing never delays an opening. So its own node reports it.
That has run in the simulator and with a real replica whose step hangs, but not on a cluster of processes.

### The cold stall

The 5.8 s were not the failover, as far as three more runs show. The node was replaced 0.3 to 0.7 s into the stall of 60 s, and the longest waits were 1.6 s at 47,000 trades/s, 3.6 s at 71,000 and 1.1 s at 20,000. In the second they came in waves 10, 25 and 40 s later,
on all chains, with the cores 93% busy. I did not find what the waves are. The calm p99 on those machines was 66 to 98 ms, so they cannot show the target of 10.

### The 5 GB join

A copy was promised half of `--copy-rate`, but each end waits for the other, and made up only 2 ms of that. One run of each on 8 cores, with data in memory:

| Promised rate; time made up | Full after | p99 |
|---|---|---|
| 100 MiB/s; 2 ms | 70 and 67 s | 8.2 and 6.7 ms |
| 100 MiB/s; 100 ms more | 45 s | 10.8 ms |
| 100 MiB/s; 10 ms more | 46 s | 13.8 ms |
| 80 MiB/s; 10 ms more | 55 s | 7.9 ms (chosen) |

### Each new rule taken out

I removed 18 in turn. For nine no scenario got worse, and each of those now has one in `busy_test.go` or `link_test.go`. As before, they were made to need the rule.

### What is left of a failover

Five runs on 16 cores at 48e1b35 gave 112 to 139 ms for a kill, 115 to 134 for a freeze, 112 to 135 for a cut and 105 to 133 for a stalled disk. Finding the fault takes 75 to 100 of those. A killed node's sockets close only once the kernel has freed its memory, 55 to 70 ms after the signal.
