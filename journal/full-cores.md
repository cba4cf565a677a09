# Full cores, and a wait that never ended

## The problem

A bulk load [still evicted nodes](scale-runs.md#3-tb-on-500-machines) on real machines. I joined each report in the leader's log with its machine's CPU counters for those 10 s.
These are the 801 of the load on 464 machines, each with two cores and four nodes. The log had left out about as many again.

| Report | Count | Median reading; its peers', ms | The machine's median idle cores |
|---|---|---|---|
| Waits for a CPU | 279 | 131 in the first minute, then 34; 5 | 0.15 |
| Silent, or on trial after that | 191, and 95 | | 0.15 |
| Syncs | 90 | Over 200; 11 | 0.15 |
| Round trips | 63 | 33; 9 | 0.14 |
| Reads; stalls; others | 35; 17; 31 | 17; 3 | 0.15 |
| Any machine in that load | | | 0.75 |

So five rules had fired for one cause. These machines' cores were full, since their hosts stole 0.3 to 0.6 of a core, against the usual 0.06. Their nodes got as much CPU as any others: 0.8 of the two cores.
The detector saw only each node's own tenth, which is under what excuses anything. And they had carried the same bytes well just before, so it saw no flood.

On 120 machines, five of six nodes had paused for 120 to 260 ms with cores to spare and no raised gauge. The reports named waits for a CPU, but those were the trial's readings after the silence.

## Options

| Option | Verdict |
|---|---|
| Count stolen time | It says that the machine is worse, and not whether its load is what makes it wait. Not built |
| Excuse any node whose cores are full | So are those of a node that another program starves, and of every test on one machine. Not built |
| Compare a full machine only with other full ones | A starved node that is alone in that would never be judged. Not built |
| Excuse it if its host's nodes get a quarter of the full cores, and most peers have twice as much to spare | Built (e036c0ab) and [removed](#what-120-machines-showed) (ba17209e) |
| Let any node that takes in over 48 MiB a second pause for up to 500 ms | Built (e036c0ab) and removed. It would also delay the failover at a high rate of trades, and the 464 machines' nodes took in less |
| [Weigh a wait against the calls that it holds up](floods.md#what-the-calls-tell) | **Chosen** |

Two more faults showed on the way.

- **Rare heartbeats ate the excuses.** A silence was counted from the last heartbeat, which among 1,856 nodes is up to 740 ms before it begins. An excuse now counts from the probe.
- **Nodes were replaced for syncs of 11 to 17 ms** on 120 machines, every few seconds, while a trade's median was 45 ms. A wait must now also be four times the median round trip.

The first version excused a node for 5 s after any moment in which it was hot. The model showed that a node passes through such a moment when something else begins to starve it.
It also read the idle time with `procfs`, for 0.6 ms of CPU five times a second. Reading only those fields takes 0.08.

## On one machine

Eleven nodes on three cores took in 1.1 GB. Three of them shared a core with a real-time process that took 60% of it, in bursts of 60 ms on average. Other work ran on those cores too.

| Three runs each, in turn | Reports of a slow or silent node | The load took, s |
|---|---|---|
| Before | 3, 6, 7 | 13.2, 12.5, 15.8 |
| 455a411e | 0, 0, 0 | 18.3, 13.9, 15.2 |

So the load now waits for the weak machine, and has no copies left to make at its end. All three cores were full, so this shows the rule about calls, and not the one about cores.

## What 120 machines showed

Both rules ran at afbf6c5f, on machines of which 15 had 30 to 60% stolen.

- **I had thought that a full machine only answers later. It turns calls away.** At 400,000 trades/s, four with waits for a CPU of 28 ms were kept, and up to 2% of all calls failed for minutes. Only a loader slows down for such a node.
  With the rule for full cores off, four nodes were out within 5 s. Failures fell from 0.5 to 0.9% to about 0.3%, so there was more to it.
- **A bulk load went at the pace of the two worst,** and took 188 s, against 60 to 84 on calmer hosts. Their cores were 78% full and the median machine's 16%. So a bulk load no longer excuses lasting waits where that ratio is over three. On the 464 machines it was 1.5.

## The price in failovers

`torture slow --rate 6000` ran on three crowded cores, three times each in turn, before that removal.

| | The new rules off | On |
|---|---|---|
| Longest wait for a freeze; a cut, ms | 212 to 247; 160 to 224 | 185 to 239; 165 to 233 |
| For a stalled disk; a kill | 184 to 264; 160 to 207 | 188 to 204; 207 to 249 |
| Packets 20 ms late are hidden after, s | 1.9, 0.9, 0.8 | 1.3, 1.3, 4.9 |

No new rule bears on a kill. I did not find the cause of the 4.9 s, nor of an earlier run in which packets 150 ms late were named only after 6.5 s.

## `catena wait`

For five minutes after that load, 27 to 280 of the 5,568 shards lacked a full member at any time. Some hosts stole over half of an idle machine, and such nodes are rightly replaced. So the wait itself had to change.

| Option | Verdict |
|---|---|
| Wait until each shard has been whole once | It would end while a node lies dead that failed meanwhile, and one lastingly slow node still holds it up. Not built |
| Wait only for the shards of named nodes | Exact, but the plain command would stay useless. Not built |
| Put up with one node in 50 that is in contact, and in the run in which it was a full member | **Chosen** |

A restarted node is thus always waited for, and a cluster of under 50 nodes waits as before. The price is that the next restart can leave such a shard with one full member and two stand-ins. It serves, and loses nothing, but one more failure would stop it until a node is back.
