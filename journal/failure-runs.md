# Runs of the fault scenarios

**Superseded.** [The page on performance](../docs/decide/performance.md) has the current figures.

[The figures of 0.6.0](figures-of-0.6.0.md#waits-in-failures) have the last of these runs, and [the last section](#the-latest-runs-against-their-targets) their targets. The first runs are from before [slow nodes](slow-nodes.md) were noticed,
with fixed time-outs of 250 ms, and on a larger machine.

Unless a row says otherwise, each figure is from one run of `go run ./cmd/torture SCENARIO` at commit a2a42d4, on an AMD EPYC (Zen 5) virtual machine. **All nodes, the membership service and the load shared 20 cores and one disk,** and other clusters ran beside `disks` and `mixed`. The load is the reference trade in an open loop, at half of the peak that the run measures first, unless a rate is given. A wait is timed at the client, from when the trade was due. A target is missed if any trade in its window was turned away. [Scale](figures-of-0.6.0.md#separate-machines) has the same faults on separate machines.

| Scenario and load | Failure | Target | Measured |
|---|---|---|---|
| `crash`: 5 nodes, 16 shards, 272,000 trades/s | A head, a middle, a tail is killed | Longest wait 250 ms | Met: 198, 207 and 241 ms |
| | Each is frozen | 500 ms | Met: 301, 335 and 319 ms |
| | Each is cut off | 500 ms | Met: 340, 314 and 290 ms |
| `disk-stall`, cached: 6 nodes, 80 shards, 447,000 trades/s | Writes to one node's databases stall for 2 s | p99 10 ms | Met: 9.2 ms |
| | Its whole disk stalls for 2 s, and for 60 s | Longest wait 500 ms | Met: 393 and 386 ms |
| | | Other chains within twice their p99 | **Missed:** 39 and 49 ms, against 12 |
| `disk-stall`, cold: 40 million keys, nodes of 256 MiB, 187,000 trades/s | Database writes stall for 2 s | p99 10 ms | **Missed:** 24 ms, against 23 with no fault |
| | The whole disk, for 2 s and for 60 s | Longest wait 500 ms | Met: 420 and 445 ms |
| | | Other chains within twice their p99 | 51 ms: **missed**. 30 ms: met |
| `rack-flap --rate 200000`: 120 nodes of 128 MiB, 4 racks, 600 shards. Two runs | 30 nodes vanish, five times | Writes within 1 s | **Missed:** 1.7 to 2.5 s, and 19,524 trades failed; p99 with no fault was 156 ms. The other run was overloaded before any fault: 2.5 to 4.8 s, and 2.3 million failed |
| | | On three disks, and no snapshot | Met |
| | They return | Whole in 30 s | **Missed:** 32 and 60 s |
| | They stay away | An unattended rebuild | Met |
| `rack-flap` at half of the peak, 451,000 trades/s (commit aa93529) | The same flaps | The same | **Missed:** 662 to 1,231 ms, and 7.1 s at a return; 189 snapshots; whole in 33 s. The run then filled its 74 GB of disk, and did not finish |
| `join`: one shard, 5,000 trades/s | A new replica copies 5 GB | Full in 60 s, with a p99 of 10 ms | Met: 27 s and 6.7 ms |
| | The source is killed halfway, on a link with 25 ms of delay | The join finishes | Met. The longest wait was 335 ms |
| `power-loss`: 5 nodes, 255,000 trades/s | Everything dies and loses unsynced writes, whole or in part | Serving in 10 s | Met: 6.1 and 5.4 s |
| | Again, with two of a chain's disks empty, and then old | The same | Met: 4.8 and 8.0 s |
| `membership`: 5 nodes, 400,000 trades/s | The leader dies or freezes; no quorum for a minute; an empty disk; an old disk | Chains do not notice | No new epoch. p99 was 7.9 to 11 ms against 7.7, but 31 ms with the old disk: **missed** |
| `overload`, trial `trades`: 3 nodes of one core | Ten times the peak for 30 s | 80% of the peak | Met: 106% of 110,000 trades/s |
| | | Refusals have a p99 of 100 ms | Met: p99 16 ms. Most come from the client's own queue |
| | | No eviction; 2 s later, p99 is within twice the calm one | Met: p99 64 against 78 ms |
| `overload`, trial `large-values`: 6 nodes of 256 MiB with 80 replicas each | 1 MiB is written to every shard at once; again while a node is stopped; again as it returns | Within the memory budget | Met: 237 MiB |
| `disks`, trial `large-block`: 4 nodes of 256 MiB, overloaded by 177,000 trades/s | Bits flip in a node's values of 2 MiB, and then in all its databases | Within the memory budget | Met, narrowly: 252 MiB |
| `mixed`, seeds 4 and 9, at commit 5ce157d: 7 nodes of 256 MiB on 12 and 10 cores, data in memory | 71 and 67 rounds of random faults in 30 minutes | No violation | Met: 235 and 232 MiB. Both were overloaded for most of the time, and turned a fifth of 433,000 and 363,000 trades/s away |

In every run that finished, no write was lost or doubled, no answer was wrong, and each node stayed within its memory budget.

Runs differ, and so does the machine: the same cluster's peak was 544,000 trades/s in `crash` and 799,000 in `membership`. On a faster day, commit bba0672 took 86 to 113 ms for a kill and 757 to 1,216 ms in `rack-flap`. One build before bba0672 missed two targets of `overload`, with a p99 of 238 ms for refusals and 86 ms afterwards.

## The scenarios at 0685073

Each figure is from one run of `go run ./cmd/torture SCENARIO` at commit 0685073. **All nodes, the membership service and the load shared 8 cores and one disk.** The load is the reference trade in an open loop, at half of the peak that the run measures first, unless a rate is given.

| Scenario and load | Failure | Target | Measured |
|---|---|---|---|
| `crash`: 5 nodes, 16 shards, 109,000 trades/s | A head, a middle, a tail is killed | Longest wait 250 ms | **Missed:** 293, 300 and 302 ms, against 149 with no fault |
| | Each is frozen | 500 ms | Met: 415, 368 and 445 ms |
| | Each is cut off | 500 ms | Met: 414, 317 and 410 ms |
| `disk-stall`, cached: 6 nodes, 80 shards, 183,000 trades/s | Writes to one node's databases stall for 2 s | p99 10 ms | **Missed:** 123 ms, as with no fault |
| | Its whole disk stalls for 2 s, and for 60 s | Longest wait 500 ms | **Missed:** 552 and 551 ms |
| `disk-stall`, cold: nodes of 256 MiB, 64,000 trades/s | Database writes stall for 2 s | p99 10 ms | **Missed:** 115 ms, against 172 with no fault |
| | The whole disk, for 2 s and for 60 s | Longest wait 500 ms | **Missed:** 711 ms and 5.8 s. In the long stall 150,000 trades were turned away, and the other chains' p99 was 1.8 s |
| `rack-flap --rate 20000 --stand-in-grace 40s`: 120 nodes of 128 MiB, 4 racks, 600 shards. That is too much for 8 cores: the median wait with no fault was 1.2 s | 30 nodes vanish, five times | Writes within 1 s | **Missed:** 10 to 13 s, and 91,000 trades were turned away |
| | | On three disks, and no snapshot | Met |
| | They return | Whole in 30 s | **Missed:** 110 s |
| | They stay away | An unattended rebuild | Met. With the default grace of five minutes, at 88bf5bf, it **failed:** the membership service kept changing its leader |
| `join`: one shard, 5,000 trades/s, data in memory | A new replica copies 5 GB | Full in 60 s | **Missed:** 64 s |
| | | p99 10 ms | Met: 4.9 ms |
| | The source is killed halfway, on a link with 25 ms of delay | The join finishes | Met. The longest wait was 295 ms |
| `power-loss`: 5 nodes, 141,000 trades/s | Everything dies and loses unsynced writes, whole or in part | Serving in 10 s | Met: 3.7 and 4.6 s |
| | Again, with two of a chain's disks empty, and then old | The same | Met: 4.4 and 6.5 s |
| `membership`: 5 nodes, 146,000 trades/s | The leader dies or freezes; an empty disk | No new epoch, and p99 within twice the calm 82 ms | Met: 61 to 111 ms |
| | No quorum for a minute; an old disk | The same | No new epoch. **Missed:** 205 and 188 ms |
| `overload`, trial `trades`: 3 nodes of one core | Ten times the peak for 30 s | 80% of the peak, and no eviction | Met: 98% of 162,000 trades/s |
| | | Refusals have a p99 of 100 ms | Met: 59 ms |
| | | 2 s later, p99 is within twice the calm one | **Missed:** 246 against 78 ms |
| `overload`, trial `large-values`: 6 nodes of 256 MiB with 80 replicas each | 1 MiB is written to every shard at once; again while a node is stopped; again as it returns | Within the memory budget | Met: 231 MiB |

In these runs no write was lost or doubled, no answer was wrong, and each node stayed within its memory budget. [Runs differ](fault-coverage.md#the-whole-suite-on-8-cores) by a factor of two or more.

## The latest runs, against their targets

A wait is timed at the client, from when the trade was due. A target is missed if any trade in its window was turned away. Each figure is from one run of `go run ./cmd/torture SCENARIO` on one virtual machine with AMD EPYC processors, unless it says otherwise. The nodes, the membership service and the load shared its cores, and runs differ by a factor of two. [Slow nodes](slow-nodes.md#the-second-round) tells how they came about, and [Scale](figures-of-0.6.0.md#separate-machines) has larger clusters.

### One slow or failed node

In `slow`, 8 nodes and 40 shards take Kestrel's shape at 26,664 trades/s, which is its peak for each node. Data is in memory. The calm p99 is 7 ms on 16 cores, and 20 to 55 ms on 8.

| One node | Target for the longest wait | 16 cores, worst of five | 8 cores, worst of five |
|---|---|---|---|
| Is killed | 100 ms | **Missed:** 139 ms | 195 ms |
| Freezes | 150 ms | 134 ms | 331 ms |
| Is cut off | 150 ms | 135 ms | 224 ms |
| Has its whole disk stall | 150 ms | 133 ms | 431 ms |

| On 8 cores | The p99 is back within twice the calm one after; the target is 2 s |
|---|---|
| A node's syncs are 20, 50 or 150 ms slow | 2.2 s at most: **missed** for 50 ms |
| Its reads are, or it loses 2% of its packets | It never leaves that range |
| Its packets are slow | 1.1 s at most |
| It is stopped for 40 ms in every 50 | 0.7 s |
| One link is 20 or 50 ms slow | 1.5 s at most |

Status names each slow node or link, and the cause. Nobody is replaced when all nodes lose 1% of their packets, have slow syncs or slow packets, or when one shard is flooded. Nor is anyone in 30 minutes at 80% of the peak on 5 cores, with or without 0.1% loss, although the p99 is then 0.8 s and 1% of the trades are turned away.

### The other scenarios

These are on 8 cores and one disk. The load is the reference trade in an open loop, at half of the peak unless a rate is given.

| Scenario and load | Failure | Target | Measured |
|---|---|---|---|
| `crash`: 5 nodes, 111,000 trades/s, calm p99 66 ms | A head, a middle, a tail is killed | Longest wait 250 ms | **Missed:** 273 to 438 ms |
| | Each is frozen, or cut off | 500 ms | 349 to 503 ms: **missed** in one of six |
| `disk-stall`, cold: 6 nodes of 256 MiB, 71,000 trades/s, calm p99 66 ms | One node's database writes stall for 2 s | p99 10 ms | **Missed:** 238 ms |
| | Its whole disk stalls for 2 s | Longest wait 500 ms | **Missed:** 501 ms |
| | For 60 s | The same | **Missed:** 3.6 s, long after the failover, and 33,000 trades were turned away |
| `join`: one shard, 5,000 trades/s, data in memory | A new replica copies 5 GB | Full in 60 s, with a p99 of 10 ms | 55 s and 7.9 ms |
| `power-loss`: 5 nodes, 141,000 trades/s | Everything dies and loses unsynced writes, also with two of a chain's disks empty or old | Serving in 10 s | 3.7 to 6.5 s |
| `membership`: 5 nodes, 146,000 trades/s | The leader dies or freezes; an empty disk | No new epoch, and p99 within twice the calm 82 ms | 61 to 111 ms |
| | No quorum for a minute; an old disk | The same | No new epoch. **Missed:** 205 and 188 ms |
| `overload`: 3 nodes of one core | Ten times the peak for 30 s | 80% of the peak, no eviction, refusals within 100 ms, and calm 2 s later | Met |

### A rack flaps

30 of 120 nodes, with 600 shards, vanish and return. The targets are a longest wait of 500 ms at 20,000 trades/s and 1 s at 200,000, and whole chains in 30 s. No flap copies a snapshot.

| Where | Trades/s | Calm p99 or longest wait | Longest wait of a flap | Of a return | Trades turned away |
|---|---|---|---|---|---|
| 20 machines of 4 cores | 20,000 | Longest 90 ms | **Missed:** 0.6 to 0.8 s | 0.3 s | None |
| | 200,000 | Longest 310 ms | **Missed:** 1.0 to 1.4 s | 1.1 s | None |
| `rack-flap --rate 20000` on 16 cores | 20,000 | p99 86 ms | **Missed:** 1.2 to 1.8 s | 5.0 s, and whole in 13 s | None |
| On 8 cores, which it overloads | 20,000 | p99 1.9 s | 10 s | Whole in 67 s | 29,000 |

On 8 cores the rack then stayed away, and its replicas were rebuilt unattended after the five minutes.

No check of these runs found a write lost or doubled, a wrong answer, or a node over its memory budget.

## `rack-flap` needs room for five minutes of logs

Two runs with TLS at its default rate, half of the peak, gave no verdict. At 1e178fed it chose 260,000 trades/s on a calm machine, which other work then filled. It was stopped with 60 GB on the disk.
At 314b7075 it chose 345,000 on 26 calm cores, with its files in memory. The chains were not whole between the first five flaps. Three minutes into the rack's last absence the logs had 79 GB and
the databases 29, and the kernel ended the run for want of memory. Each node keeps what its absent peers have missed, and 120 of them shared one file system. The next run needs more room, or the targets' `--rate`.

By arithmetic that is the scenario's data. Each trade leaves an ID on three replicas for an hour. A run at 20,000 trades/s ended with 4.0 GB of databases, or 98 bytes for each, and the 29 GB are 83 for each one offered.
The logs had 0.9 GB on each live node. A node keeps to an eighth of the free space, which bounds nothing when 90 of them count the same space.

## Why targets were missed

The suite ran with TLS on 8 cores of its own. The comparisons with 0.5.0 are one or two runs of each build, on three cores of a crowded machine and at lower rates. They can show only gross differences.

| Miss | Cause | 0.5.0 beside the new build |
|---|---|---|
| `rack-flap` gave up on the rebuild | [A bug](bugs/grace-on-a-standing-clock.md), now fixed | The same code |
| Six slow nodes or links were not named, on a crowded machine | All were named on cores of their own. One wait of over 10 ms on a third of the nodes is a strain, which lifts the limit to 160 ms or more for seconds | Both missed a link of 20 ms, and named a node 7 to 8 s late |
| `slow`: 15 and 18 epochs with no fault | In the first, placement reordered whole chains. The target now leaves out just those epochs | It has no such placement |
| `slow`: a freeze cost 313 ms | Not found. The stand-ins had their roles after 92 ms | 278 against 260 ms |
| `crash`: one cut of three cost 789 ms | Not found | Not run |
| `disk-stall`: 545 and 870 ms at 242,000 trades/s | Probably a node's own writes. They were 30 MB/s at 89,000, so about 80 here, which excuse half a second, and more after the peak | 321 and 564 against 507 and 352 ms |
| `disk-stall`: a p99 of 28 ms, not 10 | The calm one was 22 to 27 | Both missed it |
| `overload`: 79% of the peak, and refusals with a p99 of 426 ms | Probably the load's own lateness, which counts as a wait. On three cores the median refusal takes just the second to which that is limited | 69% against 67 and 73% |
| `leader-flap`: 1.6 to 7.6 s, and trades turned away | The cuts follow without a rest and fill half the time, at half the peak | Longest 10.0 and 7.7 s, against 4.8 and 5.8 |

**`lasting-cuts` failed its trial `racks`** at 258,000 trades/s: the chains were not whole three minutes after the grace period, nor three minutes later, so no audit ran. It had passed at 145,000.
The promoted stand-ins copied no snapshot, so they must have replayed their shards' logs from the start. Three took 55 to 72 s, and two had not ended after 150, where later snapshots took 15 to 28 s.
They [now take snapshots](bugs/stand-in-replays-the-whole-log.md). Placement also [kept moving shards](even-machines.md#it-did-not-settle-on-120-machines). With only that fixed, the trial passed at 25,000 trades/s on three cores, which says little of the higher rate.

I left the strain as it is. Lasting waits would be a sharper sign of it, but on real machines weak nodes were replaced while their peers had only such single waits.
