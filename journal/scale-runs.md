# The large runs, against their targets

These are the runs behind [the figures of 0.6.0](figures-of-0.6.0.md#separate-machines), with their commits, their targets and the builds that they compared. [What broke at each size](scale.md) has the causes.

## 120 machines

At commit aa93529, 120 machines of 4 cores in 4 racks held 600 shards, with one node of `--memory 8GiB` each. 40 more of that size made the load, and three ran the membership service. Each load machine had 1,000 realms of 1,000 players, and chose among them by Zipf 0.99. In the first two rows a 41st sent 8.5% of the calls to a single realm, which is the top realm's share of one Zipf over all 40,000.

| Load | p50 ms | p99 ms | p99 of five bare hops | Storage cores | Target |
|---|---|---|---|---|---|
| 400,000 trades/s and 800,000 reads/s, three times 10 s | 8.2 to 8.4 | 22, 19 and 18 (reads 19, 17 and 16) | 12 to 20 | 68 | p99 10 ms: **missed** |
| A tenth of that | 3.5 | 8.6 | 5 to 6 | 37 | |
| 400,000 trades/s, for 8 s like the rest | 4.9 | 10.0 | 8 | 67 | |
| 1 million trades/s | 6.7 | 14 | 15 | 75 | |
| 2 million trades/s | 11 | 24 | 20 to 23 | 82 | Rate held; p99 10 ms **missed** |
| 4 million trades/s | 19 | 49 | 30 | 89 | |
| The peak: 17.7 million trades/s | 49 | 395 | 41 to 44 | 175 | |

A write crosses the network five times. During the runs, one load machine also sent a few bytes over plain TCP along such a path, with no disk and no TLS, and the fourth column has its p99 for each 5 s. So the tunnels alone miss the target, and no run on a real network has shown whether Catena meets it. The cores are those of the Catena processes, out of 480.

**Data.** Each of the three runs (with reads, the rates, the faults) loaded 40 million new players and kept the earlier ones. The disks held 41 GB in all at the start of the first and 387 GB in the last, logs included. That is far below 3 TB three times over.

### Faults at 400,000 trades/s

| Fault | Longest wait | What followed | Target |
|---|---|---|---|
| A rack is cut off for 5, 10 and 20 s | 506, 416 and 355 ms | No snapshot. Whole within 4 s of each return | 1 s: met |
| One disk is capped at 10 operations a second for 15 s | 376 ms | The node stayed out until the cap ended | 500 ms: met |
| A rack loses power for 10 s | 373 ms | No snapshot. Whole within 5 s of the restart | 1 s: met |
| A machine is destroyed | 339 ms | Its 15 replicas were rebuilt within 4 s of the grace, set to 45 s | 500 ms: met |
| All 119 machines and the membership service lose power for 8 s | Calls timed out | Every shard took writes within 5 s of the restart, and was whole within 7 s | Nothing lost: met |

No call failed before the last row. The audit of all 40 million balances passed, and so did `promisecheck`, which recorded 857,521 calls beside the load.

## Cost as a shard grows

One shard on three machines of 4 cores, with `--memory 2GiB`, at commit 6539586. CPU is the sum over the three nodes, for each trade. The last row ran on other machines than the first two.

| Players | Database | CPU at 700/s | CPU at 5,000/s | p99 at 5,000/s | Peak | CPU at the peak |
|---|---|---|---|---|---|---|
| 70,000, as in the runs above | Fits in memory | 970 µs | 191 µs | 4.8 ms | 292,000/s | 10 µs |
| 3 million | 2.2 GB | 2,250 µs | 248 µs | 13 ms | 185,000/s | 29 µs |
| 15 million | 6.9 GB | 1,820 µs | 293 µs | 22 ms | 131,000/s | 44 µs |

700/s is one shard's share of 400,000. At that rate nearly every trade has its own messages and sync. The larger two figures there include the merging of the players just loaded, which was still writing 85 MB/s after 40 and 80 s. At the peak a trade on the largest shard costs four times what it does in memory, so expect a far lower peak than 17 million with full shards. The sizes are those on disk after the peak.

## 1,000 machines

These runs are from commit e447b93. 873 one-core machines ran three nodes each, with `--memory 900MiB`, in 4 racks, for 5,238 shards. 124 one-core machines made the load, and three of 4 cores ran the membership service. The reference had 85, 12 and 3 machines, and 510 shards. A build with the `faults` tag added 1 ms to every sync, and 250 µs to everything that a node sent.

Each load machine had 128 realms of 1,000 players: 16 million players for each benchmark, and about 200 MB on each machine.

| | 100 machines | 1,000 machines | Target |
|---|---|---|---|
| Peak, with 4,096 calls in flight on each load machine | 463,000/s; 310,000/s on 100 of the 1,000 | 2.8 million/s | |
| The same, for each storage machine | 5,450/s; 3,640/s | 3,200/s, which is 59%; 88% | 80%: **met only on the same machines** |
| Cold start, until every shard is open | 1.5 s | 13.7 s | 30 s: met |
| The leader's process, with no fault | 0.34 cores | 0.53 cores (2 with the tunnels) | One core: met |
| An idle storage machine's sockets | 36 | 38 | No growth: met |
| Its packets and bytes sent a second | 548, 38 kB | 540, 36 kB | No growth: met |

The tunnels cost more in the larger set of machines, which is why there are two references. The load machines' cores were full in all three runs, so these peaks are lower bounds.

### Faults at 244,000 trades/s

Machines vanished by SIGSTOP of their nodes at one agreed time, for 19 s, all in one rack. Calls time out after 10 s.

| Fault | Chains | Longest wait | Target |
|---|---|---|---|
| 30 machines vanish | 539 were open again after 2.9 s | 4.6 s; 2.6 s on the median load machine | 1 s: **missed** |
| They return | Whole after 7 s | 3.1 s | |
| 250 machines vanish | 98% of 4,487 were open after 5.6 s, and all after 16 s | Timed out; 7.4 s on the median load machine | 3 s: **missed** |
| They return | Whole after 24 s, with one unplanned change of leader | Timed out; 307,000 errors | |
| Just after that 250 vanish again, and the leader is killed 1.2 s later | 99% were open after 11 s | Timed out; 606,000 errors | |

All chains became whole unattended. On 100 machines the same three faults, with 3 and 24 machines, cost 0.7, 1.5 and 1.5 s.

The limit was the membership leader's network. In that version it took 10,000 heartbeats a second, sent every change of the map to every node, and let a returning rack into all its chains at once. These tunnels also delay the first packet to a new peer, by up to seconds, and every stand-in has new peers.

Eight `promisecheck` histories beside the faults passed (104,562 calls), and so did all 122 audits of that run. Seven machines lost tunnels meanwhile. In that run and the one for the peak, three load machines could not load their players and two could not finish their audits, all for dials that timed out.

## Many nodes on each core

These runs have the present failure detector, and up to as many nodes and shards as 1,000 machines would. So the leader's work is real, but the storage machines are far busier. Each node had six replicas. Machines vanished by a cut of their network, all in one of four racks. Times are the longest wait at any client, and calls time out after 10 s.

| | 1,008 nodes on 72 machines of 2 cores | 2,596 nodes on 236 machines of one core | Target |
|---|---|---|---|
| Commit; trades/s | About ded355b; 8,000 | 72fab6b; 12,000 | |
| Cold start, until whole | 3 s | 11.5 s | 30 s: met |
| The leader's process with no fault | 0.15 cores | 0.17 cores; 0.47 under load | One core: met |
| No fault | | 0.6 to 1.5 s | |
| 3% of the nodes vanish | 403 ms | 1.3 s | 1 s: **missed** on 236 |
| 30 machines vanish, which is 13% | | 3.5 s | 1 s: **missed** |
| A quarter vanish | 920 ms | 89% of their chains were open within 3 s. About 3% were closed at any moment until the return, and 161 calls failed | 3 s: **missed** on 236 |
| They return | Whole in 3 s | 99% were whole in 16 s | |
| A quarter vanish, and the leader is killed in the repair | 1.9 s | A new leader after 1.6 s, and 94% open 1.3 s later. 284 calls failed | |
| Audits; calls checked by `promisecheck` | Passed; 121,469 | Passed; 198,857 | Met |

The 236 machines had 1 ms added to every sync and 0.25 ms to every packet sent. They were a quarter to a half busy with no load, mostly in their tunnels, and the slowest were full after a rack's loss. Those stalled their chains again and again. The cluster was whole at the end, unattended.

Most of those packets were the nodes' signs of life, which [now take turns](../internal/membership/README.md#finding-failures). 440 nodes on 40 such machines, with 2,000 trades/s, ran three times without that change and three times with it, alternately:

| | Without (c959fcd) | With (696dee0) |
|---|---|---|
| An idle machine's packets a second; its core | 1,940 to 2,030; 35 to 38% | 630; 19 to 20% |
| The longest wait with no fault | 199 to 357 ms | 33 to 242 ms |
| A rack vanishes for 12 s | Timed out; 2, 15 and 34 calls failed | 3.2, 6.4 and 7.4 s; none failed. 3 s is still **missed** |
| Until whole after its return | 12 to 15 s | 6 to 10 s |

Each machine then still opened over a hundred TLS connections at once, for the stand-ins. Stand-ins now need under half as many, and an idle link now sends a third more often than there. Neither change has run on separate machines.

## In simulation

These times are **simulated**: 1,000 machines, 3,000 nodes and 6,000 shards, from `go run ./cmd/simulate --drill --leader-packets N`. [The model](../internal/check/README.md#the-drill) charges nothing for CPU or handshakes, and leaves out Raft itself. Each figure is the longest wait in seeds 1 to 3. On the 1,000 real machines the leader's could send 25,000 packets a second, which is between 12,500 and 25,000 of the model's.

| Step | No limit | N = 25,000 | N = 12,500 | Target |
|---|---|---|---|---|
| Cold start | 0.1 s | 1.1 s | 4.0 s | 30 s: met |
| 30 machines vanish | 0.4 s | 0.7 s | 1.1 s | 1 s: **missed** at 12,500 |
| 250 vanish | 0.4 s | 1.5 s | 3.4 s | 3 s: **missed** at 12,500 |
| They return: the wait; until whole | 0.1 s; 2 s | 0.2 s; 11 s | 0.5 s; 29 s | |
| 250 vanish, and the leader dies 0.5 s later | The repair is over by then | 4.7 s | 6.3 s | |

An election takes 1.5 to 3 s at this size.

`go run ./cmd/simulate --nodes 3000 --shards 5000 --count 2` checks safety and recovery at that size under random faults, and passes.

## A rehearsal on 24 machines

Three questions were left that one machine could not answer, since there all nodes share a kernel, a clock and a disk. Does a bulk load now end cleanly
on a slow network? Do the gains of the wide cluster hold where a packet costs much more? And do trades between realms, the feed and an upgrade
keep their promises there? A fifth of Kestrel's cluster is the least that has four racks and as many neighbours for each node.

It ran once, at ae0c6878: 24 machines of 4 cores with `--memory 8GiB`, 120 shards, TLS, three members, and eight load machines with four clients each, in
Kestrel's shape with 9 GB of data. The network was tunnelled through the machines' cores. Each step lasted 15 s, no call failed, and all audits passed.
Waits are the lowest and the highest of the load machines that were read: all eight for 0.5.0, and three for the new build.

| Trades/s | 0.5.0: cores; p99, ms | New: cores; p99 | Five bare hops' p99, beside each |
|---|---|---|---|
| 80,000, which is Kestrel's peak for each machine | 29.7; 44 to 80 | 24.3; 49 to 63 | 17, 17 |
| 160,000 | 35.6; 60 to 91 | 29.2; 71 to 93 | 28, 19 |
| 240,000 | 37.0; 72 to 268 | 31.9; 68 to 114 | 34, 20 |
| 400,000 | Not run | 36.4; 140 to 217 | 30 |
| 560,000 | Not run | 38.6; 191 to 249 | 42 |

So a fifth of the machines carried over a fifth of the next target, with 40% of their cores. But the p99 is three times that of the bare hops and more, and no
better than before, and a save's median rose from about 30 to 41 ms, since it now makes a trip ahead of its commit.

- **The upgrade** went rack by rack, then member by member, under 80,000 trades/s from clients of 0.5.0. No call failed, and the longest wait was 367 ms, against 166 in the calm step.
- **Faults,** at 80,000 with a tenth between realms and the feed on: a rack was cut off for 3 s, a disk stalled for 2 s, and a machine was destroyed. No call failed, the longest wait
  was 444 ms, and `promisecheck` passed on 243,307 calls beside it. Trades between realms had a p99 of 91 to 108 ms, and the others 56 to 69.
- **A bulk load** of 36 GB into a new cluster of the 23 that were left took 25 s, and no node was called slow. But 0.5.0 had loaded its 9 GB as cleanly, so this size does not show the fault that 120 machines did.

It took 27 core-hours.

## A rehearsal on 100 machines

The run on 1,000 machines can be paid for once, so a tenth of it comes first, with the same load for each machine. One machine cannot answer its questions:
can a machine of one core take in its 10 GB over such a network without being evicted, how long does that take, and does it fit a disk of 32 GB? How quick
is a failover when each replica has 600 MB, and its stand-in new peers? This run is also the reference for what each of the 1,000 machines should do.

It ran once, at 1e178fed: 94 machines of one core with three nodes of 900 MiB each, 504 shards, TLS, 1 ms added to each sync and 0.25 ms to each packet.
Six load machines of 4 cores had 4 million players of 75 KB, chosen evenly.

- **The load** of 300 GB took 8 to 10 minutes, and no loader gave up. The machines that were read then had about 12 GB in use. Each audit takes over two minutes.
- **12,000 trades/s filled the machines' cores,** which was too much for a test of failovers. At 2,500 packets a second each way, Catena had 40% of a core, and the rest went to the tunnels,
  the kernel and the host. Five bare hops had a p99 of 68 to 89 ms and waits of up to 880. The trades' calm p99 was 420 ms, with waits of up to 2 s. The peak was 36,700 trades/s, or 390 for each machine.
- **Faults** at that rate failed no call. The longest waits, returns included, were 2.9 s when 3 machines vanished, 3.7 s when a quarter did, and 4.0 s when the leader was also killed.
  All six audits passed, and so did `promisecheck` on 111,651 calls.
- **A bad machine was never given up.** One with a quarter of its core stolen joined a chain 665 times in 25 minutes, and became a head 102 times. One of the first six audits
  ended on a read that timed out there. Failures in an overload were not held against a node, and an overload is declared as soon as one node in 32 has hiccups, which at this size is probably always.
  A failure is now excused only while a third of the peers fail nearly as often.
- **`reshard 756` hardly moved.** It needed every head to answer in one pass, which took five tries, and then its moves copied 4.7 GiB in under two minutes. No call failed. I did not wait for its end.

It took 57 core-hours.

## The full size

Two questions are left that only separate machines can answer: what Kestrel's 120 machines carry, and whether 1,000 hold 3 TB and fail over in time.
Each can be paid for once. So the timetable of the first is tried on 12 machines, which also have to show why the p99 on 24 was three times that of the bare hops.

### Twelve machines

These machines default to BBR. Samples of `ss` under 40,000 trades/s found a window of four packets on 0.4 to 0.8% of the busy streams, and bytes waiting for the window on 0.1 to 0.4%.
With CUBIC that was none, and up to 0.02%. A write has five hops, so this reaches the p99. On loopback a round trip is too short to show it.

| In turn, 15 s each | The trades' p99, ms, at the median load machine | The bare hops', as the mean of three paths |
|---|---|---|
| BBR | 69, 36, 78, 74 | 17, 19, 28, 34 |
| CUBIC | 33, 94, 49, 41 | 18, 34, 33, 22 |

That is better in three pairs of four, and the hosts' noise is as large as the gain. Streams now ask for CUBIC, which changes nothing on most systems. Reno is allowed to every user, but would be
a loss on long links where CUBIC is the default. The trial set it before connecting, and the product sets it after. It took 19 core-hours.

### Kestrel's 120 machines

At ef2bea63: 120 machines of 4 cores, 600 shards, TLS, and 40 load machines of 4 cores with four clients each. The hosts stole up to half of some machines. Each part ran once.

**The upgrade** began at 400,000 trades/s from clients of 0.5.0, on 30 GB. That release alone had a p99 of 134 ms there, beside bare hops of 50. A few seconds after the first rack's restart some shards
stood for 4 s, and **9,055 calls were shed** ([why](bugs/restart-beside-a-slow-node.md)). `catena wait` then took a minute, since the old service kept calling some node slow. So the load had ended before the other racks' turns. The audits passed.

**The bulk load** of 240 GB took 84 s, and no loader failed. Six nodes were called slow or down in it, five of them for waits for a CPU of over 100 ms.

| Trades/s offered, 18 s each | p50; p99, ms | Failed calls | Five bare hops' p99, median of 12 paths | Catena's cores, of 480 | A load machine's 4 cores: busy + stolen |
|---|---|---|---|---|---|
| 400,000 | 49, 42, 43; 194, 170, 150 | 0 | 82, 71, 76 | 105 to 110 | 2.3 + 0.2 |
| 800,000 | 97; 811 | 268 gets | 159 | 140 | 3.0 + 0.4 |
| 1.2 million | 173; 1,688 | 117,000, but no trade | 473 | 167 | 3.2 + 0.7 |
| 1.6 million | 234; 2,408 | 705,000 | 407 | 177 | 3.2 + 0.7 |
| 2 million, of which 1.95 applied | 328; timed out | 3.3 million | 420 | 189 | 3.2 + 0.7 |

The network gives way first: the bare hops' p99 doubles at 800,000. From 1.2 million the load machines are full, half of that with their tunnels, so those rows show no limit of the servers.
At 400,000 the p99 is 2.0 to 2.4 times the hops', and no better than 0.5.0's with a ninth of the data. The CPU is 15% less.

**The faults failed.** At 400,000, with a tenth between realms and the feed on, calm waits reached 2.1 s. A rack was cut off three times for 3 s, and each time its 450 chains were open again within about a second.
But a few shards that shared one link then stood for 10 to 20 s, and 271,000 calls failed. I first blamed a convoy of holds on hot realms, until the errors of all 40 loaders named the same shards.
It happened again in the growth to 900 shards, with no fault. A disk's stall and a machine's end failed no call, with waits of up to 1.7 s, and of 3.0 s in the rebuild.
`reshard` had moved 294 of 600 ranges and 52 GiB after 4.5 minutes, when I ended the run to save its cost. All 120 audits passed, and so did `promisecheck` on 489,972 calls. It took 203 core-hours.

### The 120 machines again

The stalls were reproduced on one machine as a storm of resent entries behind a queue on one link. With that fixed, with copies that yield to such a queue and with placement that waits for a steady load,
the same load and faults ran at f5068d1d, on new machines. Those hosts stole less, so the run alone does not prove which change helped. The trades' p99 was 132 ms when calm, 443 in the flaps, 164 with the disk and the machine, 360 in the restarts and 134 in the growth.
No call failed. The longest wait was 2.3 s, against 1.7 s in the calm steps. But the median load machine's rose from about 0.5 to 1.4 s in the flaps, so the target of a second more was only just met.

The restarts and the growth ran on a new cluster of the 119 machines that were left, with 30 GB, so that the growth would end within the budget. Its skew was 0.6, which gives the hottest of 100 realms the share that it has
among 800 at 0.8. Those were restarts with the same program: **the upgrade from 0.5.0 was not repeated.** It took 120 core-hours.

### 3 TB on 500 machines

1,000 machines were not to be had. So the run had 500, of which 464 stored data, with two cores and twice the data each. It ran once, at a2cbed92, at 32,000 trades/s. The longest waits in its three faults were 3.1, 4.3 and 9.9 s.

- **The targets for failovers were missed.** The service had the chains open again in 1.5, 2.4 and 4.4 s, and clients waited about twice as long, against targets of 1 and 3 s. Even calm waits reached 1.3 s,
  and the bare hops' 0.5 s. I did not find out where the rest goes. Each client has to open streams to new heads then, and these tunnels delay the first packet to a new peer.
- **The bulk load still evicts nodes on such machines.** The service logged about 800 reports of a slow or unreachable node in it, most often for waits for a CPU or for silence, and up to a tenth of the shards lacked a full copy.
  Four nodes and the tunnels shared two cores, of which the hosts stole up to two thirds. Three minutes later three nodes were still slow. So `catena wait` gave up: with 1,856 such nodes, some node is always slow.
- `catena partitions` took 19 s for the 400,000 realms. `catena verify` had compared 642 shards when I stopped it after 150 s.

It took 540 core-hours. A fifth of that was spent in waiting, since I had allowed twice the time that the load needed. The reference on 92 such machines answers the last question: what each machine does in a small cluster.
It did 1,160 trades/s for each machine against 610, so **the target of 80% was missed.** Both were out of CPU, with 7,000 and 8,300 packets a second from each machine.
With the same calls in flight for each machine, the large cluster spreads them over five times as many streams, so I take it that fewer share a packet. Relaying calls through a few nodes is the design to try.
At the low rate the two had the same p99. Its six audits passed, and it took 60 core-hours.

## Where the large cluster's time goes

The run on 500 machines left two questions that one machine cannot answer, since its packets are nearly free: which packets and which work grow with the cluster,
and what a client waits for once its chains are open again. Half of those machines, with little data, are enough to show both. They are profiled this time, and their sockets are sampled.

Two smaller questions follow from it, and 48 such machines can answer them: which way of sharing packets pays where a packet is dear, and whether a bulk load still evicts nodes whose hosts steal their cores.

Kestrel's 120 machines have three questions left, each of which failed or was cut short only at that size: a whole upgrade from 0.5.0 at the peak, a bulk load with no eviction, and the growth to 900 shards with all the data.

With the fixes, the 500 machines and their reference are asked the same two questions as before: how quick a failover is, and what each machine does. They get little data, since neither depended on it.

That run's failovers had no load, by my mistake, and either full size costs too much to run again. So the failovers are repeated on the 232 machines, and Kestrel's questions on 60.

| Run | Build | What it showed | Core-hours |
|---|---|---|---|
| 232 machines, profiled | 2f6b0eb5 | [The queue was in the load machines' tunnels](sparse-streams.md), and [much of a failover in the leader](large-failover.md). I gave the machines back before I had the load machines' profiles | 75 |
| 48, and 32 twice | Trials | [A bulk load drew 88 reports before, and none after](full-cores.md). Gathering calls gained a quarter | 45 |
| 120 | afbf6c5f | It failed: see below | 214 |
| 96 and 420 | 36da4f30 | 69% for each machine, so **80% is still missed.** A bulk load of 210 GB drew 3 reports | 248 |
| 232 again | e3fcfbc0 | **Failovers under load were no quicker,** on worse hosts. A load machine's peak rose from 9,800 to 16,200 trades/s. One of 16 audits was cut off by my time limit | 68 |
| 60 | 82fdb8cf | The upgrade, the bulk load, the faults and the growth failed no call. The level was raised 8 s after the upgrade's load had ended. All 60 audits passed, and so did `promisecheck` on 399,077 calls | 99 |

[The manual](figures-of-0.6.0.md#separate-machines) has the figures of the last three.

**The earlier 53% measured the load, not the servers.** 8,192 calls in flight on few load machines never reached the peak. In that set-up the 96 machines now did 1,990 each, against 1,160, and with enough load three times as much.
The same step on the 420 was lost, with their failovers under load: I had allowed 55 s for a loading that took 55 to 68, and those load machines missed their start. I had made the same mistake on the 120. Load first, and choose the start afterwards.

**The 120 machines had the worst hosts so far,** which took 30 to 60% of about 15 of them.
- The upgrade ended in 100 s, but about 170,000 calls were shed in it, with waits of up to 10 s. Its audits passed.
- The bulk load of 210 GB failed no call. It took 188 s, at the pace of the weakest machines, and three nodes were reported.
- With a tenth between realms and the feed on, **2% of the calls failed before any fault,** and up to 4% in the flaps. Four machines with full cores turned calls away, and a rule that was an hour old kept them in their chains.
  Members without that rule put four weak machines out within 5 s, and 0.3% still failed. The rule [was removed](full-cores.md), and [weak machines are now spared](weak-machines.md).
- `reshard 900` waited 80 s for one head, and then moved 15 GiB in 110 s. I ended the run there, before its last audits. [Moves are now scheduled by node](moving-ranges.md).

The 60 machines had all those fixes, but also calmer hosts, with one weak machine. So they do not prove that the 120 would pass.
