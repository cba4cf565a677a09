# Why clients waited twice as long as the service took

## The problem

On [464 machines](scale-runs.md#3-tb-on-500-machines), with 1,856 nodes and 5,568 shards, the service's log had the chains open again after 1.5, 2.4 and 4.4 s. Clients waited 3.1, 4.3 and 9.9 s.
The faults were the loss of 30 machines, of a quarter, and of a quarter with the membership leader.

I expected the map's way to the clients to be the rest. It had four faults, but lining the loaders' logs up with the service's showed that most of the gap was in the comparison:

- The 3.1 s belonged to the machines' return. Their loss cost the median loader 1.0 s, and the worst 1.9.
- The log counted the change in flight as done, and a large change took 0.3 to 0.5 s to commit.
- The service's figure was for 98% of the chains, and a client's is for the last. After the third fault 10 to 60 were closed at any moment for four more seconds.

## What was wrong

Each row was found by reading the code or in `BenchmarkScale` at that size. The tests named there fail on the older code. No run on many machines separates the rows.

| Where | Fault | Change | Evidence by itself |
|---|---|---|---|
| Leader | Its log took a whole status four times a second, under the planner's mutex | It takes only the news, and keeps a map of its own | The status took 26 to 65 ms of CPU in a repair. Over 10 s of promotions the leader used 8.3 to 8.9 CPU s, and now 6.8 to 7.3 |
| Leader | A repair's entries called for a snapshot, which the planner encoded before it opened the last chains | Encoded beside the planner | 65 ms of CPU off that path |
| Raft | Entries of up to 1.7 MB were synced and sent, with the leader's pulse behind them | S2 from 8 KiB, at level 1 | Not timed: loopback and memory hide it |
| Election | A killed leader was waited for as if it were starved, for 0.9 to 1.9 s at that size | A closed port hurries the ticks | Until a status names the next: 2.2 to 2.7 s, and now 1.0 to 1.2 |
| New leader | Its first probes are answered late, by all nodes at once. That raises the limit on silence. It took 1.3 s to find a rack that had been gone for 1.5 | No leeway for a silence that was reported with the greeting | `TestLateAnswersToANewLeaderDoNotExcuseAnOlderSilence`. That this was the cause on the machines is my inference |
| Planner | One standing cut anywhere had every stand-in's links checked first, for three candidates a chain | Only near the cut, until more than one node in 64 has one | 1,223 checks for 120 chains, and now 88 |
| Planner | A stand-in's link to the head counted as much as that to the tail, which carries the writes | The latter counts three times as much | Not timed |
| Client | A frozen node takes the connection, so its poll lasted 5 to 10 s, and 16 of those stopped all polling | A poll that a later one has overtaken gives up its place | `TestPollsOfFrozenNodesKeepNoOtherWaiting`: polling stopped after 64 polls |
| Client | An answer was dropped if any other had changed the map meanwhile. So a quick herald that lagged displaced the slow answer with the repair | It is dropped only if it is no newer | `TestAQuickOldMapDoesNotDisplaceASlowNewOne` |
| Client | Changes to over 150 shards were encoded, found too large for the link, and fetched by HTTP. The time that took then spaced the polls out to 500 ms | Compressed once for all clients, and sent on the link. A poll that redirects calls does not slow the next | Not timed |
| Client | Each lost connection locked all 22,000 lanes, and a rack is 900 connections | A link knows its lanes | 20 million locks, and now about 6,000 |

The benchmark's quarter did not become quicker: 1.3 to 1.5 s before and 1.1 to 1.6 after, three runs each in turn. There the three members and all nodes share three cores.
The leader's profile is now flat: 28% planning, 25% previews, 14% reading reports and 9% encoding the map.

Not built: smaller changes, so that nodes begin sooner. Each change costs most nodes a preview, and the leader's packets are the scarcer thing.

## `rack-flap`

Its waits of 2 to 10 s were from 8 cores of a busy machine. The scenario uses about 26 at 20,000 trades/s. On 32, with TLS and its first two flaps cut to 5 s, in turn:

| Build | Longest wait of the flaps, ms | Whole after the last return, s |
|---|---|---|
| 2f6b0eb5 | 871, 1,040; 738, 713; 718, 686 | 4.2; 2.7; 2.6 |
| 2b813507 | 905, 781; 715, 716; 807, 644 | 3.0; 2.8; 2.7 |

So the changes gain nothing that shows at 120 nodes.

## On 232 machines

Two runs had 928 nodes on two-core machines, and 1,000 trades/s from each of 14 and 16 loaders. One was before these changes (2f6b0eb5), and one after (e3fcfbc0).
Each froze a quarter of the machines twice, and the second time killed the leader 0.6 s later. **The longest wait did not fall, and still misses the 3 s.**

Times are seconds after the freeze was due. The leader logs its counts every 0.25 to 0.5 s, and only the later run kept all nodes' logs.

| Phase | Rack: before | After | With the leader: before | After |
|---|---|---|---|---|
| The median neighbour complains | 0.4 | 0.4 | 0.4 | 0.4 |
| Another member leads | | | 1.1 | 1.0 |
| The leader knows all broken chains, about 2,000 of 2,784 | 1.0 | 2.0 | 2.1 | 1.9 |
| Their members have a new epoch: half; 99% | | 1.5; 2.3 | | 1.9; 2.2 |
| 95% of all chains are open | 1.4 | 2.5 | 2.3 | 2.3 |
| 99% are | 1.6 | 2.8 | 2.6 | 2.6 |
| The 79 chains that changed again within 4.5 s last did so: half; 90% | | 2.9; 3.6 | | 3.3; 4.1 |
| The median loader's p99 of trades, over 18 s | 1.1 | 1.9 | 1.8 | 2.0 |
| The longest wait: median loader; worst | 3.2; 3.7 | 3.0; 3.9 | 3.0; 3.7 | 3.5; 4.0 |
| *Chains closed at 3.1 s* | 22 | 20 | 11 | 27 |
| *Cores stolen from the leader's four* | 1.0 | 2.0 | 0.2 | 0.6 |

The 3.9 is from the log of a loader that left no result, and had 2.4 of its four cores stolen. The next worst was 3.4.

- **Most chains wait for the leader.** In the second column it made eight changes in a row, with 0.8 s of deciding and 1.1 s of committing.
  That column is 1.1 s behind the first. Its leader lost twice as much to the host, and neither follower had a calm one. I take that for the cause, but one run of each cannot show it.
- **The last second goes to chains that had already lost a member to a starved host.** With the rack they are down to one full copy, and so call the slow node back at once.
  That takes two more epochs, one to join and one to be promoted, and each goes at that node's pace. Of the 79 chains, 69 had called back a node that was lately reported, and the second time all had.
- Not explained: in the third column only three chains were closed at 2.6 s, yet every loader had a wait at least that long.

### Waits of 5 to 8 s with no fault

The later run had these 13 to 21 s after the rack's second return. I suspected the client's [new pauses](sparse-streams.md), but it was the same rule.

Three shards had two of their homes on machines that lost 1.1 and 1.4 of their two cores to the host. When the second was put out, the chains took both back as joiners, and let the sound stand-ins go.
One was promoted and put out again, and so on: ten epochs in 9 s. Exactly the 11 loaders with a partition in those shards had the long waits, and the other five did not.

The rule is older than both builds. Since d84950c2 the stand-in does not copy meanwhile, but by the code both slow nodes would have joined before that too.

| Option, none built | Price |
|---|---|
| Call back one slow node, not both | The chain still goes at its pace, and it may be the worse one |
| Leave slow nodes out while a stand-in copies | One full copy for as long as a snapshot takes, which [has been a bug](bugs/restart-beside-a-slow-node.md) |
| Let the slow node fetch its log outside the chain | A new role in the protocol. Its promotion would still slow the chain |

### The reports of slow nodes

The logs have 496 and 566. Before the peak, 187 and 257 named a reading. In both runs 89% of those were of a machine with half a core or more stolen, at a median of 1.1 cores. The median of all machines was 0.15 and 0.16.


## The leader's own queues

The leader's profile was flat, but its changes were slow for what they did: one of 165 shards took 471 ms to commit among 2,800 nodes in `BenchmarkScale`. The benchmark's nodes now vanish without closing anything, have a pace, and report as replicas do.

| Fault | Change | Evidence by itself |
|---|---|---|
| Each stream's writer built its preview under the planner's mutex. So the news of one change waited for the next to be decided, and thousands of goroutines stood ahead of Raft's | A few workers send previews and probes, under a mutex of their own | Timed only with the next two |
| All members were told at once that an epoch was open, and so were the dead | Only the tail is. Other news goes to 2,000 nodes a second, and mostly leaves with later news | The drill's leader sends as many frames in all, and 12% fewer in its busiest 100 ms |
| Each member reported at once that it had taken the epoch, and the tail that it no longer wanted it opened | A report that asks for nothing goes with the next heartbeat | The drill's leader gets 28% fewer frames in a rack's loss, and 38% fewer in its return |
| Raft waits for one to two time-outs, and as long again after a split vote. At this size a time-out is 1.4 s, and one election took 3.1 | After the first time-out the ticks are short again, and grow slowly | With a time-out of 2 s, the median election in 80 went from 2.6 to 2.05 s, and the worst from 3.7 to 2.4 |
| Clients were sent each chain twice, the second time only to say that it was open | They are not told that | Not timed |

The drill had 1,000 nodes and 12,500 packets a second, with seed 1. Its times are virtual, and it charges nothing for CPU, so it cannot show the first row.

| Longest wait, ms | Before | After |
|---|---|---|
| 3% of the machines vanish | 648 | 585 |
| A rack does | 1,320 | 1,278 |
| It returns | 440 | 284 |
| A rack, and then the leader | 2,248 | 2,040 |

I had expected more for the rack. Its time goes to a row of round trips that each wait behind the last one's packets: complaints, probes of the accused, probes of the survivors, previews, and the wishes to open. The probes of the survivors are a rule of the protocol.

`BenchmarkScale` had 2,800 nodes and 5,600 shards on five cores of a busy machine, with three runs of each build in turn. Its nodes have no storage and no clients.

| Until all tails could commit, s | Before | After |
|---|---|---|
| 3% of the nodes vanish | 0.67, 0.69, 0.66 | 0.54, 0.50, 0.51 |
| A quarter do | 1.96, 2.43, 1.58 | 1.53, 1.43, 1.38 |
| A quarter do, with the leader | 3.34, 3.16, 3.05 | 3.46, 2.54, 3.17 |

An idle leader uses 0.37 cores there, before and after. `scripts/large-failover.py` does the same with real nodes and clients, but has not run at its full size.

**On 484 machines the targets were still missed.** A new leader was there after 1.2 s, and 92% of the chains were open after 2.4. But the longest waits were 4.4 s for 30 machines and 9.0 s for a quarter with the leader, against a calm 1.5.
The last chains were again those that had lost a member to a starved host before, as 15% had. In the smaller fault the leader's own host took over half of its cores, and it kept the lead. Neither is mended.

### The commands

- **`status`** had the node that it was given make a handshake with every other at once. Among 200 processes on four cores, that node was evicted for it. The questions are now paced, and the command has a member that does not lead ask them.
- **`wait`** needed all shards whole at one moment, and even with `--no-whole` any stall began its 2 s of rest anew. Where some node is always slow, another is benched between the wait's end and the next stop anyway. So after 30 s it is enough that each shard has been whole, and only planned moves count against the rest.
  My first version then passed a node that had hung for 35 s, as a model tester showed. A shard that has lacked more than a benched node for 2 s must now be whole again. On the 484 machines one node in 21 was slow, which is more than any wait allows.
- **`verify`** compared at most 512 shards at once, and each that met a change fetched a status of its own. Both are mended, and neither was timed. Every node still has to read all its data.
- **`partitions`** no longer asks all nodes a second time. From the code, most of its 19 s were the busiest machine's walks through cold shards. I could not repeat that without the data, and left it.

Not built: a smaller form of the map than JSON, and a snapshot that waits for the end of a repair.
