# A rack's failover when the leader has no CPU

## The problem

`torture rack-flap` puts 120 nodes, the membership service and the load on one machine. At 20,000 trades/s that fills 16 cores before any fault: about 230 threads
are runnable, and two fifths of the time goes to system calls for single messages. On 8 cores the service had 19 leaders in 14 minutes, each began the stand-ins' grace afresh, and
nothing was ever rebuilt. On 16 a flap held trades for 1.8 to 2.7 s.

## Where the time went

One flap with a time stamp on each step, before and after. Both are single runs on 16 cores, and the first was the worst that I saw.

| Step, ms | Before | After |
|---|---|---|
| Until the first node has failed | 230 | 220 |
| The planner, for 450 chains | 1,365 | 540 |
| Its rests, each as long as the decision before | About 850 | None |
| From there until the epochs are applied | 130 | 210 |
| Stand-ins link and log, and the epochs are opened | 800 | 320 |
| Longest wait at the client | 3,900 | 1,660 |

I had expected the mutex or Raft. It was the planner: some 200 ms of CPU with cold caches, at a fraction of a core. It also did harm while it ran. Heartbeats waited at
its mutex and were timed when they got it, so the nodes looked late, and the time-out rose from 250 to 830 ms when only 2 of the 30 had been declared.

| Change | What it gave |
|---|---|
| Readers queue heartbeats with their times, and the planner no longer rests (88fb359) | The time-out stayed at 250 ms |
| The leader does not decode its own change | 62 and 34 ms |
| A stand-in that has answered is not chosen again, nodes that cannot win are skipped, and the sample ends at 32 once there is a flawless one (e2f7b09) | 115 to 48 ms of planning for 120 nodes. For a quarter of 5,000 nodes (`BenchmarkQuarterFails`), 7.0 to 1.5 s, and the longest decision 3.1 to 0.3 s |
| Tried: the nodes' short time slices for the members too | Nothing that I could tell from noise. Not kept |
| Tried: holding a failed node's record back, so that it does not take Raft's turn before the epochs | One commit of 3 to 7 ms in the traces. It delayed records that recoveries wait for. Not kept |

Keeping the first choice first cost links (718 new ones for 600 places) and balance, since chains that were decided together did not see each other's stand-ins. A courted node now counts as a member for both.

The five flaps then took 1.2 to 1.8 s. One return held a chain for 5.0 s, while syncs to memory took up to 450 ms on seven nodes. I did not find its cause.
The target of 500 ms is out of reach on that machine: the silence alone is 250 ms, and each of about ten hops waits for a core.

## On separate machines

20 machines of 4 cores had 6 nodes each, with three more for the service and three for the load. Their tunnels kept them 95% busy at 20,000 trades/s. A rack was frozen for 3 s, for 8 s, and for 4 s before a restart. One run of each:

| Build and load | Longest wait of each flap, ms | Of the returns |
|---|---|---|
| 2d6619e, 20,000/s | 581, 683, 703 | 379 |
| With the changes above | 569, 554, 818 | 326 |
| The same at 200,000/s | 988, 1,226, 1,414 | 1,103 |
| With TLS, 20,000/s | 649, 599, 877 | 630 |
| With TLS, and every node linked to every other in advance | 590, 571, 707 | 3,450 |

No trade failed, and no snapshot was copied. **A leader with cores of its own gains nothing from the changes at this size.** Its planning took about 70 ms in all, in a dozen changes that each took 10 to 50 ms to commit.

## Stand-ins chosen and linked in advance

The last row is the best that any such scheme can do for the links, from a patch that I did not keep. It saved 30 to 170 ms, which is about what two runs differ by. The restarted rack then had 7,000 handshakes to make, held trades for 3.4 s, and
two sound nodes were replaced. A scheme with a few links for each node would pay less and gain no more. Choosing in advance could save the third of the planner's time that the choice still takes, which was 25 ms there. Neither is in.

## Why the leader changed

Raft waited 400 ms, whatever the members' delays. Its time-out now follows the gaps between their messages (c7afab5). In three runs of up to 15 minutes on 8 cores there was one leader each.
I did not record which pauses had unseated the earlier ones. A leader also sends no heartbeat while it syncs its log, and that is still so.

## The grace period

| Option | Verdict |
|---|---|
| The leader's wall clock in the record | A member whose clock is ahead would rebuild a rack at once. Not built |
| Each member times it on its own | Lost at a restart. Not built |
| A clock in the replicated state, moved on each second while a grace period runs | **Chosen.** Such a change leaves the map's version alone, so no node hears of it |

The first version counted the detector's time, which leaves out the leader's pauses. On 8 cores five minutes then took seven, and the scenario failed (fixed in 93491cd).
The next run failed too, with 597 of 600 chains rebuilt. Nodes had hung up their streams, as they do after 3 s without a word, and a closed stream with a neighbour's complaint counted as a death (fixed in 15cc708).
The third passed: the rebuild began after 300 s and took about two minutes. It had only half a minute to spare, on a machine whose calm p99 was 1.9 s.
