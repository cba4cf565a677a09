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
