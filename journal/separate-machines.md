# Level 3 on separate machines

Every figure of this build so far is from loopback. Each question below was written before its cluster was started.

## Three zones, loss, slow disks and power cuts

**The question.** Level 3 and the checksums have never met a real loss of power, packets of 1,500 bytes or a lossy way between zones. One machine cannot cut a disk's power under twelve kernels.
Does this build keep its promises there, and is it as quick as 0.7.0? Twelve storage machines are the fewest with which a zone's chains have a choice of stand-ins.

**The set-up** was [plans/zones.toml](../scripts/scale/plans/zones.toml): twelve machines of 4 cores, 60 shards, TLS and 1.4 GB of players, with a round trip of 4 ms between zones. Three more made Kestrel's shape with 24 clients, and a tenth of the trades were between realms.
The hosts stole 0.4 to 0.8 cores of the mean machine, and up to 2.2 of the worst. A capped disk took 2,000 operations and 100 MiB a second. Each release ran under its own client. Six runs took 32 core-hours.

**It keeps its promises.** Every run cut the power of a machine, of a zone and of all servers, which drops what was not synced. All 18 audits passed, `catena verify` found equal replicas, and `promisecheck` passed on 1.1 million calls.

**It is as quick as 0.7.0.** These are the trades' p50 and p99 in ms, with the bare hops' in brackets, in the order of the runs. The hops vary as much as the builds do, so no gain is shown.

| Build | 20,000 trades/s | 40,000 trades/s |
|---|---|---|
| 7955cc45 | 41; 264 (16; 55) | 69; 582 (18; 58) |
| 0.7.0 | 38; 281 (18; 118) | 66; 872 (19; 188) |
| 7955cc45 | 27; 132 (14; 46) | 42; 196 (16; 40) |
| 7955cc45 with BBR | 58; 1,065 (17; 68) | 116; timed out, and 199,000 calls failed (22; 96) |
| 0.7.0 | 44; 247 (20; 74) | 104; 1,425 (26; 133) |
| f62cf32e | 41; 186 (19; 67) | 77; 713 (20; 102) |

The last two runs had capped disks and no loss in their power cuts, at 20,000 trades/s.

| Longest wait | 0.7.0 | f62cf32e |
|---|---|---|
| No fault | 0.8 s | 0.6 s |
| A machine is dark for 6 s | 1.9 s, and no call failed | 1.4 s, and no call failed |
| A zone is, with a member | 3.7 s, and no call failed | 1.6 s, and no call failed |
| All servers, for 2 s | Timed out; calls were answered 7 to 9 s after the restart | The same |

Of those 7 to 9 s, a node spends 4 to 6 before it listens, with idle cores. I take that for reading its log through the cap, and did not count the reads.

### Loss on every link is the weak spot

| Loss, at 20,000 trades/s | 0.7.0 | 7955cc45 | With BBR |
|---|---|---|---|
| 0.1% | p99 631 ms, no failed call | Timed out; 30,000 calls failed | p99 696 ms, no failed call |
| 0.1%, and a machine's power cut | 3,300 failed | 83,000 failed | None failed |
| 0.1%, and a zone's | 103,000 failed | 23,000 failed | 9,100 failed |
| 1% | Calls time out | 3,000 trades/s were applied | Not run. At 10,000 trades/s none failed |

I had expected a loss to cost a round trip now and then. But `ss` showed streams between nodes with windows of 5 to 17 packets, and 0.3 to 2 MB unsent. That is CUBIC's known limit: about 1.2 packets a round trip, over the root of the loss.
With 1,448 bytes, 10 ms and 1% it is 1.8 MB/s, and with 0.1% it is 5.6. A node sends 9.5 MB/s here, mostly saves, and each pair of nodes has one stream. So at 0.1% the busiest pair is at its limit, and which build fails there probably depends on where the hot realms fall. Each column is one run.

| Option | Result |
|---|---|
| BBR, which ignores such losses | It carried the lossy steps, and failed 265,000 calls in the steps with no loss. [CUBIC stays](scale-runs.md#twelve-machines) |
| Several streams for a pair, or drafts on a stream of their own | Not built. It would multiply the limit, and keep trades from waiting behind saves |

**What went wrong in the script.** A process shows as a zombie while its other threads still hold its port, so one start failed. And a step begins late if the last one's calls outlast its warm-up, which put the first run's faults into the wrong steps. The report now shows that lateness.

## A thousand machines

**The question.** This design has never run on 1,000 machines, and on 500 calls waited 3 to 10 s when many vanished. The leader's work in a failover has since been cut, but only measured where packets are nearly free and all nodes share a kernel.
Under load, is the longest wait within 1 s of the calm one when 30 machines vanish, and within 3 s when a quarter do with the leader, with no failed call? The size is the question, so the machines are the smallest there are, and the data is little.

**That size was refused:** no more than 500 machines were to be had. So the question is still open. [Its plan](../scripts/scale/plans/thousand.toml) has been rehearsed on one machine.

Preparing it found one fault. `Client.Connect` opened its links one at a time, and 2,916 nodes have up to 8,700. At 10 ms a handshake, that would have outlasted the benchmark's minute, and lost the run. It now takes at most 64 turns, so up to 64 links nothing changes.

## Five hundred machines

**The question** is the same at half the size, which is the most that can be had. It shows something new: the leader's new pacing and the detector's new rules have not run on separate machines, and the last figures under load at this size are 3.1 and 9.9 s.

**The set-up** was the plan for 1,000 with half the machines, at 4c850845: 484 of one core with three nodes each, 2,904 shards, TLS, 1 ms added to each sync and 0.25 ms to each packet. Twelve load machines offered 12,000 trades/s, evenly over 7 GB of players.
Machines vanished by SIGSTOP, all in one rack. The leader was frozen at the same moment as the quarter, which is harder than the kill of earlier runs. It ran once, and took 97 core-hours.

**No call failed, and both targets were missed.** All 12 audits and `catena verify` passed, and so did `promisecheck` on 164,762 calls.

| 24 s with | Trades' p50; p99, ms | Bare hops' | Longest wait | Target | 95% of the chains were open after |
|---|---|---|---|---|---|
| No fault | 21; 245 | 8.7; 73 | 1.5 s | | |
| 30 machines gone | 21; 930 | 8.3; 78 | 4.4 s | 2.5 s: **missed** | 2.4 s |
| 121 gone, and the leader | 37; 2,089 | 11; 137 | 9.0 s | 4.5 s: **missed** | 3.7 s |
| Their return | 29; 528 | 11; 108 | 6.0 s | | |

A bare path through a frozen machine goes on, since only Catena's processes are stopped. New bare connections from all machines at once took 36 ms at the median, and 331 at most. So the tunnels' first packets, which I blamed in an earlier run, explain little here.

- **The large repair itself was quick.** Another member led after 1.2 s, it had changed 2,239 chains after 1.9, and 92% of all were open after 2.4.
- **The rest went to weak machines.** The hosts took over 30% of the core of 53 machines, and 29 had under a tenth of it idle. Their nodes were put out as slow, so 15% of the shards already lacked a copy when nothing had failed.
  With the rack gone, such chains have one copy and call their slow node back. 150 chains were closed after 3 s, and 50 after 6. [The run on 232 machines](large-failover.md#on-232-machines) had the same tail. I read the logged reasons of a dozen of these chains, not of all.
- **The small repair began late,** after 1.7 s, and then took 0.6. That leader lost 4.5 of its 8 cores to its host throughout, and its followers 0.2 to 1.3. A slow leader that still has its quorum keeps the lead.
- A calm storage machine was 46% busy: 26% in its three nodes, and 20% in the tunnels. It sent 1,280 packets a second for its 25 trades.
- `status` took 2.6 s and `verify` 7. `wait --no-whole` gave up after its 23 s, with 70 nodes slow. That is one in 21, and it allows one in 50.

I had chosen one core as the smallest size that works. It works, but one machine in nine is then too weak to keep its place, and so the run says little about sound machines.

## Sixty machines, and Kestrel's 120

**The questions.** Do 60 machines of 4 cores carry a million trades/s with no failed call, a tenth of them between realms? How much of that is left with thousands of clients, and does that rate hold through an upgrade from 0.7.0, a flapping rack and a dead machine?
And at the full 120, where does the time go? On one machine a packet is nearly free, and here it is the main cost, so loopback cannot say. One cluster answers both: it starts with 60, and then grows.

**The set-up** was that of [the plans](../scripts/scale/plans/), at b9248e47: 300 shards on 60 machines, TLS, and 32 load machines of 4 cores. Each run began on new data. Every audit and `catena verify` passed, and so did `promisecheck` on 668,000 calls in four runs.
The hosts stole 0.3 to 0.6 cores of the mean machine, and up to 2.3 of the worst. Both sizes together took 204 core-hours. [The run on 120](where-the-time-goes.md) has its own entry.

**They do not carry a million.** Each step was 12 s. Gets, saves and logins count among the failed calls.

| Clients; data | Trades/s offered | Applied | Trades' p50; p99, ms | Bare hops' | Failed calls | Catena's cores on a machine |
|---|---|---|---|---|---|---|
| 64; 58 GB | 200,000 | All | 35; 157 | 16; 74 | 0 | 0.9 |
| | **400,000** | All | 46; 172 | 16; 63 | 0 | 1.2 |
| | 600,000 | 599,000 | 80; 1,466 | 18; 100 | 0.9% | 1.4 |
| | 800,000 | 789,000 | 115; timed out | 20; 103 | 3.6% | 1.4 |
| | A million | 864,000 | 309; timed out | 23; 116 | 18% | 1.4 |
| 2,016; 29 GB | 50,000 | All | 20; 134 | 11; 84 | 0 | 0.7 |
| | 100,000 | All | 24; 129 | 14; 86 | 0 | 0.8 |
| | 150,000 | All | 33; 313 | 19; 205 | 0 | 0.9 |
| | **200,000** | All | 48; 864 | 26; 329 | 0 | 0.9 |
| | 300,000 | Nearly all | 105; 1,204 | 45; 549 | 3,422 | 1.0 |

The p99 is within twice the bare hops' only with the crowd, up to 150,000, where the crowd's packets slow the bare hops too. The failed calls that I read were shed by clients for an overloaded shard.
An older build carried 600,000 with no failed call, but on other hosts and with no trades between realms. I did not run the two in turn, so this shows neither a loss nor a gain.

**The faults** ran at 150,000 trades/s from 1,280 clients, half of them of 0.7.0. Each step was 18 s.

| Steps | Trades' p99, ms | Bare hops' | Longest wait | Failed calls |
|---|---|---|---|---|
| 0.7.0, with no fault | 864 | 382 | 6.5 s | 1,395 |
| The members and the first rack are upgraded | 5,341 | 643 | Timed out | 5,656 |
| The other racks, and `catena upgrade` | 1,065, 1,466 and 438 | 150 to 192 | 8.8 s | 530 |
| This build, with no fault | 247 | 193 | 2.0 s | 0 |
| A rack is cut off three times, for 3 s each; the step after | 754; 905 | Cut too; 335 | 6.1 s | 0 |
| A machine is destroyed; its copies are rebuilt | 371; 385 | 300; 180 | 4.1 s | 0 |

So the flaps and the dead machine failed no call, and **the upgrade failed one in 5,000.** 0.7.0 was already failing calls at that rate, and the racks were restarted by the clock, 15 s apart, without `catena wait`.

**Two starts were lost to my plans,** for about 35 core-hours.

- To load quickly, the first run had 12 players in a realm, of whom six were online. Trades between realms then queued on those few keys: at 400,000 the trades' p99 was 512 ms, and the saves' 207. With 48 online they were 172 and 158.
  So a small, busy realm with many trades to other realms is a hard case. At a million, that run applied 763,000.
- Nodes of 0.7.0 turned connections away before 2,016 clients had opened theirs, with 8 GiB and a limit of 20,000 files. This build took them all. So the upgrade ran with fewer.

## Not shown

- 1,000 machines, or this build with more than 150 GB.
- Any figure on a real network, or on machines that have their cores to themselves.
- A steady load of over four minutes, or data that exceeds the memory.
- Any repeat of the runs on 60, 120 and 500 machines.
