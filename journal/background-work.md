# Background work, and spare files

## The problem
Earlier measurements of d587147 found that it discarded about 250 MB/s at 60,000 trades/s, and that the log's syncs waited
behind each discard. A throwaway that reused table files took the trades' p99 from 29.7 to 16.0 ms. Truncating in steps alone
gained nothing. A review counted 18 throttles, of which none watched the log, and three vanished under pressure.

## Spare files
One pool serves tables, drafts and segments (a6ec842). It sits at the bottom of the file systems, so it sees every reader
and every removal, and whichever of the log and the database drops a file's last name feeds it.

| Question | Choice | Why not the other way |
|---|---|---|
| Who may hold a dead file? | The count of links, and of readers by inode | A list of checkpoints would miss a user's `cp -al`, and a name that a crash brought back |
| A table is shorter than its spare | Cut it before the last sync | Padding keeps the blocks, but as waste that a collection must copy around |
| A draft is longer than its spare | End the draft there, unless the spare is under half a pack | An append costs a metadata write in each round. Collection syncs once a file, so it regrows the short ones |
| An idle log | Keeps its segments as spares, up to an eighth of the data | Keeping all would leave 1.5 GB on a node whose data was deleted. So a node with little data still regrows its log |
| A start | Frees all spares | Their kind would have to be in their names, to save ten seconds of zeros |

A table is read from its end, so a cut that is lost would bring the old table's index back. The test writes each pack over a
sound one with the same keys, cuts the power around every sync, and fails if the cut is left out.

## The scheduler
A class's rate is (its need + its share of an allowance) × a boost. I first meant to share out only what the log leaves.
But nearly all of this work is compulsory, and the allowance finds its limit by making syncs slow. So the need, spread evenly,
carries a busy node, and the allowance serves a quiet one. At 60,000 trades/s and more on a disk it stayed at its least.

| | Before | After |
|---|---|---|
| Rules that set a rate or a pause | 10: three pacers, the checksums' limiter, a pause after deletions, giving way, and four switches that lifted them | 1 |
| Work with no limit | The log's zeros and deletions, received snapshots, erased shards | None |
| Their constants | 13 | 19: 10 in the scheduler, 9 for needs and freeing |
| Lines in the files that only pace | 161 | 414, of which 242 are the scheduler |

So it is one mechanism, but not less code. The limits on how many flushes, merges and checksums run at once remain, since
they bound memory. So do `--copy-rate`, which bounds the network, and the joiners' slots.

**My first version was worse than the throttles.** I blamed two things. It paced flushes by the memory that they free, as before. With drafts a
flush writes a small part of that, so each was a burst, with the cuts of its drafts back to back. And its pressure began at no changes at all, so an
ordinary load had a boost of four. d4544db changes both, and did not cure it.

## Each change
Three nodes of 4 cores on the one disk of an otherwise idle machine, 500 realms with lasting saves, and the builds in turn.
Figures compare only within a sitting. No run met 10 ms.

| 90,000 trades/s for 60 s | Trades' p99, ms | A bare sync's p99 | Discards, MB/s | Disk use over live data |
|---|---|---|---|---|
| Drafts alone | 36, 50 | 8.2, 13.3 | 537, 533 | 1.60, 1.62 |
| With spare files | 24, 23 | 2.9, 2.7 | 77, 89 | 1.73, 1.74 |
| With the first scheduler too | 37, 28 | 8.4, 3.6 | 82, 85 | 1.77, 1.81 |

A second sitting at that rate had a slower disk, on which every build was overloaded, with a p99 of 0.7 to 2.9 s. It showed only
that drafts which bypass the page cache come with about 100 MB/s of reads from the disk.

| A third sitting, 55,000 trades/s for 30 s | Trades' p99, ms | A bare sync's p99; its longest | Disk use over live data |
|---|---|---|---|
| Spare files and the old throttles (b3bda70) | 28, 60, 28 | 4.9, 10.6, 5.3; 15, 87, 16 | 1.68, 1.67, 1.66 |
| The scheduler and the new collector (b9f9130) | 33, 81, 95 | 8.5, 17.5, 6.6; 37, 153, 179 | 1.73, 1.78, 1.72 |

**The scheduler has shown no gain, and was worse in all five pairs that were not overloaded.** The bare sync shares its long stalls, and one
run of the throttles had such a stall too, so the device may be to blame. But its bytes may provoke them, and I did not find out.
Suspects are that collection no longer shares the merges' turns, and that it now starts right after each flush. It also lets dead
values wait, which costs 0.05 to 0.1 of the live data. Its effect with the files in memory was not measured.

Spare files cost about 0.12 of the live data at this size, in the pool and in the unused ends of drafts. At 11 GB of live data the log
is 0.29 and the rows that wait for a merge another 0.29. All three follow the memory and the rate, not the data, so I expect
1.4 to 1.5 at three times the size. **That was not measured.**

## Collection
| Idea | Result |
|---|---|
| Copy blocks without decoding them | Not built. In a profile at 60,000 trades/s all collection was 4.1% of a node's CPU: 2.3 to rewrite, of which writing is 0.9, and 1.8 to look values up. Only a checksum and a copy could go |
| A census only if 128 remembered values show deaths, or packs have grown | Kept. A flush of counters costs 128 look-ups, not 16 and a list for each pack, and deleted saves no longer wait 20 s |
| Look every 10 s whether the disk has become nearly full | Kept. Before, dead saves under a third stayed until the next flush |
| Probes at even steps | Failed a new test: with every sixth save deleted, a census of a full disk left 15% dead where the limit is 6%. They are now random within each step, and 68 a pack on such a disk |

Collection wrote 1,300 to 1,500 bytes a trade in these runs of about a minute, against the model's 2,600. It had not settled, so that flatters.

## Small bursts, and giving up the core
The scheduler set rates, but the [device](write-once.md#what-the-device-does) and the kernel care about bursts. The conditions are those of [that entry's last table](write-once.md#drafts-beside-the-rounds).

| Change alone | Trades' p99, ms | Also | Kept |
|---|---|---|---|
| A table goes to the disk in pieces of 128 KiB, each after the last, instead of 1 MiB unchecked. Without drafts, at 70,000/s | 26 against 39 | A bare sync's p99: 9.7 against 17.4 | Yes |
| The same with drafts, at 50,000/s; at 60,000/s | 12.3 against 12.2; 14.2 against 15.6 | 5.0 to 6.3 either way; 5.5 against 7.7 | |
| Background work calls `sched_yield` every 16 KiB, at 60,000/s | 14.2 against 18.8 | Gets: 6.4 against 8.3. About 5% more CPU | Yes |
| The loops yield after each task too | 10.9 against 12.5 | Gets: 7.1 against 5.8 | No: noise |
| At most two loops; one loop | 13.6; 15.9, against 12.5 | One loop saves 8% of the CPU | No |
| Collection's debt is spread over 12 s instead of 4 | Not switched; 12.5 in the run after 14.2 | Its bytes in 4 s had swung from 1,200 to 3,800 a trade. Disk use rose by 0.15 | 8 s |

**Why yielding helps.** A trace of the kernel's scheduler on one node's four cores, 37% idle, showed 2,560 preemptions in 2 s, after which the
thread waited 0.7 ms at the p90 and 1.9 at the p99. This kernel packs threads onto few cores and ticks every 4 ms, so a loop sat behind a collection
while another core slept. Giving way had looked only at Go's scheduler, which saw nobody waiting. With the yield, loops wait mostly behind other loops.
A lower priority for background threads would do more, but cannot be undone without a privilege, and a starved thread holds up every garbage collection.

**Yielding starved the work on a saturated host.** There each yield costs a whole time slice. [The promise checker](independent-check.md) met it as a `verify`
of 700 MB a node that had not ended after 90 s. A job with a need of 24 MiB/s made 3.0 beside four busy loops on two shared cores. Now a job gives way for no longer than its bytes
take at its need, with 100 ms to spare, and the same job made 22.8. A node that has its cores to itself should not reach that limit; I did not time trades again.

**A wrong guess:** that collection's need, its debt in 4 s, was a smooth rate. It takes a byte's copying to free a byte, and the real figure is a quarter of that. So it ran in bursts.

## What is left
A flush ends in the middle of a draft and cuts off the rest, and I take that to be most of the remaining discards. Flushing a shard
just as its draft fills would end them.

A trace at 90,000 trades/s bears that out. Three nodes flush nine times a second and cut 8 MiB each time, and the device discarded 79 MB/s in 164 requests.
**Those are most of its long waits:** 1 to 9% of the batches that took under 0.5 ms had a discard, and 64 to 75% of those that took 1 to 4 ms.

| Change alone | Trades' p99, ms | Kept |
|---|---|---|
| Free 256 KiB at a time; 64 KiB, at 90,000/s | 24.1; 27.9, against 22.5 | No: a discard costs about 0.5 ms however small it is |
| Free a whole cut at once, at 60,000/s | 15.6 against 12.4 | No |
| Drafts of 4 MiB, at 90,000/s, with the pool still full of larger files | 26.8 in the run after 22.5 | No |

So the cuts have to go, not to shrink. Flushing at a draft's end, or giving the last draft before a flush a short spare, is not built.

## Look-ups of the collector
Whether saves were alive took 7 of a trade's 61 µs. For 23,000 saves a node made 20,000 probes, looked up 40,000 values of the packs that it had chosen, and then those that it rewrote again.
A pack is now rewritten on the strength of that one check, unless it has under three quarters of the waste that its probes promised, and a small pack gets fewer probes.
In the next profile, taken on the disk, checks were 3% of the CPU and the rest of the census about 1.
