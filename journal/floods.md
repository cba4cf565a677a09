# A weak node in a flood, against a faulty one

## The problem

The [bulk load on a slow network](overload.md#a-bulk-load-on-a-slow-network) still had its weakest node replaced. Its round trips took 2 s and its peers' 0.1, at the same load.
The replacement made things worse. The node was quick as soon as it had left, came back, and was replaced again. New epochs had to open over the full link, and in one run up to seven shards were unavailable for half a minute.

## Options

| Option | Verdict |
|---|---|
| A fixed load that excuses waits, as `easyWrites` is for disks | The weak link was full at 12 MB/s, which is an ordinary load. Not built |
| Excuse a node that carries about as much as it ever has | One direction of a link can be full while the other varies. The weak node showed 12 to 67 MB/s. Not built |
| Hold large writes back for a moment, and see whether the gauge falls | The sure test, but clients' bytes come anyway, and a queue of 2 s must drain before each verdict. Not built |
| Compare the load with the one that the node last carried without waits | **Chosen** |

[The first design](slow-nodes.md) had rejected the last, since a disk that is bad from its first write would be excused for ever. Three rules answer that. A node must have been quick once.
What most of its peers carried by then counts as usual for it too, so a new or returning node has no excuse. And the excuse ends after an hour.

Nodes now report the bytes of their sockets. Their writes were no measure of a link's load: the weak node's link was full for 50 s in which it wrote about 1 MB/s.

## Measured

16 nodes on three cores of a crowded machine, with ports capped at 160 to 320 Mbit/s, and six loaders. Single runs.

| Build; the weak link; data | Loads end after | Called slow or down | Changes of the map |
|---|---|---|---|
| Before; 100 Mbit/s; 2.6 GB, two runs | 54 to 79 s; 78 to 90 s | 4; 5 | 347; 512 |
| After; the same, two runs | 49 to 50 s; 74 to 75 s | 0 | 0; 1 |
| After; the same, and another node is killed | 78 s | That one | 22 |
| After; 40 Mbit/s; 1.1 GB | 58 to 64 s | 0 | 0 |

The machine was more crowded in the first two runs than in the others. In the last, the weak node's round trips took up to 8 s.

`torture slow --rate 8000` on three cores still named the node and the cause for each delay of syncs, reads and packets, for lost packets, for a starved node and for a slow link.

## Wrong at first

- **A disk's load by its own bytes.** Flushes double that for seconds at any load, and syncs of 50 ms were found 3 s late. Now only as much counts as has crossed the links.
- **I blamed the new rule when three faulty nodes were not named.** The trace showed that they had been replaced, and were let back in with no load. A strained cluster raises the limit to 16 times its waits, and did so for them too. It no longer does.

## One rule for disks and links

The rule above first stood beside the older one for disks, by which writes beyond 48 MiB a second excuse waits in proportion. It excused any wait. So a disk that
went from 1 ms to 60 as its load rose from 15 MiB a second to 40 kept its places for an hour, which 0.5.0 had not allowed.

| Option | Verdict |
|---|---|
| A flood ends once most peers have carried it calmly | Loaders that wait for answers all wait for the weakest link, and its peers are then calm at the same load. In the run below the cluster showed no strain for the last 20 s. Not built |
| Learn the easy load of a disk too | A cache keeps a disk quick for the first seconds of a flood, which would then count as proven. And flushes double a disk's load at any time. Not built |
| Bytes beyond an easy load excuse waits in proportion. That load is learnt within bounds, which for a disk are both 48 MiB a second | **Chosen** |

A round trip waits behind everything that the callers have under way, and a sync only for its own round. So the same excess excuses far more on a link.
The disk above is now replaced within a second in the model, as is one with syncs of 600 ms at 160 MiB a second. One with 200 ms at that load stays.

One run as in the table's last row (40 Mbit/s, 1 GB): the loads ended after 39 s, and no node was called slow or down. The weak node's round trips took up to 2.2 s.

## What the calls tell

Those rules left two opposite faults: a weak disk was replaced in a small flood, and a link that failed as its load rose was kept for an hour. On [real machines](full-cores.md) nodes also fell behind in the middle of a load that they had proven.

| Option | Verdict |
|---|---|
| Tell a queue from a delay by the bytes under way, or in each sync | Both hold the rate times the wait. Not built |
| Tell them by how evenly the bytes arrive | Tunnels and shared cores make a full link uneven too. Not built |
| Replace the node once, and see whether it gets well | That is the copy which we want to spare it. Not built |
| Do not tell them apart, and ask who waits | **Chosen** |

Nodes now report their calls. While most nodes take in over 3 MiB a second, the bytes written for each call excuse the time that they would need at 2 MiB a second: a stall of that length, a pause of half, and lasting waits of a quarter.
That time was 1.5 s in a bulk load and about 50 ms with a save for every trade. Kestrel's figures give under 2 ms. The rule needs no history, so it also holds under a new leader. The price is that a faulty node slows a bulk load until its end.

And a link's easy load now grows with the calls, up to threefold. More than that at once is an overload.

## On 48 machines

Machines of two cores, with four nodes each, took in 180 GB. Each build ran once, the new one first, and the loads took as long.

| Build | Reports: slow; down; stalled | Changes of chains |
|---|---|---|
| 2f6b0eb5 | 79; 8; 1 | 380 |
| 516d2726, with this rule and [that for full cores](full-cores.md) | 0; 0; 0 | 0 |

The new leader recorded a sample of its heartbeats. In 2,438 of them, from 58 nodes, a wait had lasted at over 20 ms, and at up to 315. None was above 62% of its limit. The calls alone excused them all.
The rule for full cores was [then removed](full-cores.md#what-120-machines-showed). By that record, what took its place would have replaced no node there either.

At 36da4f30, still with both rules, 1,680 nodes on 420 such machines took in 210 GB in 70 s. Two were called slow, and one down.

## What remains

Both faults remain where bytes rise beside as many calls as before. A disk that is far slower than its peers' at under 48 MiB a second is then replaced, even if that load is the cause, and a link that fails just then cannot be told from a full one.
A network that is too weak for the first real load of a new cluster keeps its places for an hour.
A flood beside many calls that rises slowly, or begins under a leader that never saw the node calm, can still have a weak node replaced. So can a sudden doubling of the calls that fills one link.

I looked at the three marked tests of `plan/flood_test.go` again, and built nothing for them:

- The weak disk must stay with syncs of 200 ms at 40 MiB a second, while `TestADiskThatFailsAsTheLoadRisesIsReplaced` wants one with 20 ms at that load gone within a second. No limit on waits gives both.
- The faulty link must go after a rise by 1.6, and the weak one stay after one by 2.7, with the same readings. A larger `headroom` would pass both, and only move the fault.
- A shorter memory of a disk's flood would end the third. But merges outlast a flood, so it would trade 6 s of delay for evictions in an overload. A [later fix](bugs/flood-excuses-disk-after-its-end.md) counts the merges instead.

I then tried three rules for the other two in the model, and kept none:

| Rule | Result |
|---|---|
| A link's queue drains at the rate that it has proven, not at a modest one | The faulty link still keeps its places |
| A `headroom` of 1.75 | The marked test passes. But it is the same fault at a slightly larger rise, and smaller floods lose their excuse |
| A disk learns its easy load as a link does, and a modest one writes 16 MiB a second | The weak disk stays. So do the faulty ones of two other tests |

In both pairs the node that must stay has readings at least as bad as the one that must go. Only a trial without it could tell them apart, and the tests allow a flood no epoch.
