# Moving ranges

## The problem

The number of shards was fixed for life. With 1,000 uneven realms the fullest machine held up to 6 times the mean, and no operator could do anything about it. [Ownership](ownership.md) was already data, but nothing moved rows.

The first design had a checkpoint and then the change feed as the copy, a pause of the range's writes before the release, and numbers that the source chose. A model of it had passed two million runs. All three were dropped while the real store was read, so none of them has numbers of its own.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where later changes come from | The head's executor, as it reads each record back | The change feed. It would have to be turned on and off around a move, under an operator who may do the same, and it has only committed records |
| What the stored rows are read from | The live database, a page at a time. A row is left out if memory has a newer one, as for a parked call | A checkpoint. Changes to rows that are not yet copied must then wait, in memory or on disk, for as long as the copy lasts. Keeping only their keys is no better bounded |
| How the last changes get across | Inside the release and the acquire | A pause until the target has all. It costs two more commits, and needs a rule for each kind of record that must not run meanwhile |
| Holds and decisions | Only in the release, as they are then | In the pieces. Most last for milliseconds, and the target would have to keep them from voting |
| Who numbers a copy | The target, by one of its versions | The source. The target then needs its era in the offer, and must remember numbers for good, or a replayed offer and its pieces could make a second owner |
| When the target erases | Never for a move: it refuses an offer until its litter is gone | At the offer. Source and target would each need a way to erase |
| Expiring IDs that have moved | They stay until they expire, and are void once their range is erased | Erasing them. They lie by time, so every flush of the window would be rewritten. |
| An incoming copy after a forced recovery | It is kept, and an acquire fails if any later word is known | Dropping it. A rebuild of the service in the moment of a handover would lose the range with no entry lost |
| Where the count of shards outlasts the service | In every configuration, and so in every memo | In the identity file, which is written half a second later and not in order with the log |
| Who plans | The command, from what the heads say | The service. Moves would stop without it, and a plan would be more state to rebuild |
| Who splits a large shard | The head of shard 0, with the command's code | Each shard's head. Two would choose the same empty shard |
| A letter that reaches a former owner | It is passed on once | Waiting for its repeat. With a tenth of the trades over two realms, the longest wait in a reshard was 150 ms on a crowded machine |

A source has one piece under way. That bounds what a trade can wait behind in the target's chain, and is also the limit on a move's speed. Several moves run side by side.

## The simulator

A third of the seeds that start at the highest level add shards and order moves at random, also while the faults go beyond the contract. The model knows nothing of copies: a release takes partitions and IDs out of one state, and the acquire puts just those into another. Every reply, read and audit is then checked as before. It also checks that no two shards own a partition, that no shard gives up or opens a range unless an entry was lost, and that no rows are left behind.

2,500 seeds moved 4,370 ranges, 748 of them with holds or decisions, made 5,302 surveys, and gave up, took back or opened 129 ranges after a loss.

`scripts/remove-rules.py` removes 15 rules of moves, and each removal failed within 623 seeds.

With moves in every seed that allows them, 6,000 seeds passed. They moved 23,444 ranges, 2,776 of them with holds or decisions, and had 9,120 cuts and 1,831 rebuilds amid a move.

The simulator found no wrong answer in the move itself. It did show:

- A refused offer kept a move alive for good, since each refusal renewed its patience.
- Opening lost ranges raised the versions by a gap even if nothing was lost, and a later recovery then went on below them.
- A shard that lost the result of its survey went on from the same other shard's version again, and only the random part kept the two histories apart (seed 23,804 of that day). The gap now grows with each era.
- If several shards lose their histories, their versions stay apart but need not stay in order: one may have been raised to another's, and then nobody remembers.
- If all copies of a shard go back and nothing shows it, no survey is made.
- A rebuild that hears only from nodes without a copy misses the added shards. The first node that returns with one halts the service, and a second rebuild has them.

## A loss after a move

At first a cluster with moves promised less after a loss than one without, and the simulator relaxed five checks for it. Each gap now has a mechanism, and no check is relaxed. No option was timed, since none is on a trade's path.

**A lost commit could be replayed.** A range goes from A to B, B loses it, and it comes back to A with no rows. A still had its expiring IDs, and said "applied".

| Option | Why not, or why |
|---|---|
| Raise the edge of the ID window in a survey | Calls of sound partitions would be too old to tell, and A has made no survey |
| Put the tenure into each ID's record | Bytes in every trade, and in the backup's format |
| **End a flush at the entry that ends an erasure, and ignore the range's IDs up to it** | Chosen. A stored key already has its flush's number. A range that comes back no longer has IDs twice, so the copy's filter for that is gone |

**A loss that nothing showed gave two owners.** The source's copies all go back to before its release.

| Option | Why not, or why |
|---|---|
| A survey after every restart of a whole chain | After a power cut, one shard that waits for a node would close all others |
| Compare with the table that the service last heard | The power can fail between the release and its report |
| Have the service record the release before the acquire | The range has no owner meanwhile, and for good if the service is down |
| **The service records that a head is moving ranges before it may, and a commit point when it has ceased** | Chosen. An older copy then fails the usual check of evidence, and only a restart amid a move needs a survey. A move now needs the service to begin |

If the service's folders have gone back too, it has neither record. It then closes the former owner as soon as the new one reports.

**Versions could go on below lost ones.** A move raises a shard's versions to another's, and both may lose that.

| Option | Why not, or why |
|---|---|
| The highest surviving version plus a gap | The first design. The lost surveys have added gaps too, and nobody knows how many |
| The service keeps the highest version | A rebuild forgets it |
| One count of eras for all shards | A dead rack would use up 200 of a generation's 64 |
| **Go on from the highest base plus all shards' jumps** | Chosen. Eras and epochs are in the configurations, which outlast the data, so the sum needs no lost state |

A rebuild forgets the counts, and leaves room for some 30 forced recoveries of all shards together. Beyond that, order holds while any shard keeps the result of its last survey. If none does, no file has the count, and 40 random bits keep the histories apart, as without moves.

A scripted test takes the source's copies, the target's or both back to each step of a move, in a power cut at each later one. Without the survey amid a spell, or without the commit point after it, it finds two owners. At first it found none, since owners were compared only when a range changed hands. They are now also compared when an epoch opens.

## A move that does not fit

A target took pieces until its disk was full, and then waited 10 s for room while its chains refused writes. It now stops at `low`, as the placement of whole shards does. The price is that a cluster whose disks are all low must be given space before it can reshard.

That alone would still copy until `low` on each try, and the change feed gives way there. So the command first estimates the size from the source's largest partitions. Reserving the exact size was not built: it takes a scan of the range, and a claim on each member of the target.

## Slow chains and large clusters

On 282 nodes whose commits took 100 to 300 ms, each move made 0.6 MB/s. A piece had one page of 128 KiB, and was repeated after 100 ms.

Several pieces in flight would need rules for gaps and for their order. A larger piece gives the same bytes in each round trip with no new rule. So a piece now has a page for each 8 ms of the shortest trip, up to 1 MiB, and a repeat waits for three trips. Fast chains keep their one page.
With 20 ms added to each sync on three nodes, a reshard that moved about 60 MiB took 6.3 s, against 24.2 s before. Those are single runs on a crowded machine.

The command also needed all heads to answer in one pass, and now asks each until it does. It asks a move less often as that lasts, and all nodes less often the more there are.

## 240 GB on 120 machines

At 400,000 trades/s, `reshard 900` did nothing for 72 s, and then moved about 15 GiB in 110 s.

| Suspect | What the run showed |
|---|---|
| **Moves at once** | 40, one for each three nodes, at about 3.5 MB/s each. They went in the order of the shards, whose neighbours often share a head |
| **Round trips** | A piece waits for a commit of the source and one of the target. One node's mean commit took 66 ms, which allows about 7 MB/s. I take the other half to be the pieces' size, which followed the shortest trip ever seen |
| Pacing | A wrong guess. Nearly every node's allowance was at its least, but scans have 100 MiB/s beside that. In a dump of all nodes, 3 scans were reading and none was pausing |
| Scans and the executor | Under 2% and 1% of the nodes' CPU |
| **The start** | It needed two answers from every head, and the heads on one node timed out for 50 s |

What changed:

- **The limit is for each node,** which counts as a source's head or a target's member. A higher fixed count would suit slow chains and flood fast ones. So the command measures the moves' speed each second, and allows a node as many as make 32 MiB/s. Congestion also slows moves, so there are never more than 8.
- Moves with the most others behind them go first. In a test of the schedule alone, 12, 120 and 1,200 nodes all grow by half within 7 rounds.
- The shortest trip may rise by a quarter with each answer, so one lucky trip no longer keeps the pieces small and the repeats early.
- A silent head's ranges are taken from the service's record, if all then fit together. That can at worst give an order that the source turns down. Success, and a lost range, still take every head's word.
- Only one of the command's moves waits for a new status. A range whose copies are given up no longer cancels the others.

12 nodes on three crowded cores grew from 36 to 54 shards, with 750 MB, 200 trades/s and 15 ms added to each sync and message. These are single runs, and the changes were not timed apart.

| | Growth, s | Trades' p99, ms; calm 100 | Longest wait, ms |
|---|---|---|---|
| Before | 28.6 | 103 | 213 |
| After | 12.7 | 103 | 253 |

With no delay and 600 MB it took 4.1 s against 6.4. The p99 was 16 against 9 ms, and 18 against 13 in the calm before, so that pair says nothing about waits.
With a whole chain paused, 8 of 13 ranges moved, and the others once it went on.

**One move is still slow on a slow chain.** A third of a 64 GiB shard takes about an hour at 7 MB/s, however many machines there are. Several pieces in flight are the next thing to try.

## On real processes

`promisecheck --moves` passed twice: 397,438 calls under its whole deck of faults, and 108,446 under crashes with values of up to 4 MiB. An archive that was taken during two reshards, with a fifth of the trades over two realms, restored to the same export.

**Growth has not been timed on a calm machine.** `scripts/grow.sh` grows a cluster from 3 nodes and 6 shards to 12 and 60. It ran once, at 500 trades/s, with all 15 servers on 4 cores of a machine with a load average above 50. It took 12 s, no call failed, and the longest wait was 124 ms. The trades' p99 went from 3.4 to 26 ms, far above the target of twice. That run cannot tell the moves from the lack of cores.

It now also takes backups while ranges move, restores each, and checks it as one read of all the partitions that commits span. With `--folders`, which loses and rebuilds the service, 258,023 calls passed.

## Growing, on a quiet machine

`scripts/grow.sh` at 80ec241e, three runs at 10,000 trades/s in memory: no call failed, and the audits passed. The trades' p99 was 4.8, 5.4 and 5.4 ms against a calm 3.2, 3.8 and 3.7, and the longest wait of any call 53 ms.
The lines that say how long the growth took were not kept, so it is not shown that it ended within the 35 s of load.
