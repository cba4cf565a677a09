# Writing a save once

## The problem
With saves that last, the reference (2ca34e6) writes 13,000 to 14,700 bytes for each trade. About 6,000 are the log, 5,300 are
the same saves again in packs, and 1,500 to 2,300 are collection. The roofline is each save and entry once on three replicas, 6,000, and collection.

The disks here take 1 to 3 GB/s, and that differs from host to host and from hour to hour. At 14,000 bytes a slow one is full at 70,000 trades/s.

## The ways
| Way | Verdict |
|---|---|
| Leave saves in the log, and point to them | Ruled out: the data must end in the database |
| One database of values for the node, whose tables are the log's segments | Not built. It needs no extra sync, but pointers would differ between replicas. Snapshots would have to rewrite them, and one bad block would hit every shard |
| Clone the log's blocks into the pack | Not built. ext4 cannot |
| Send values down the chain ahead of their commit | Not built. It alone keeps trades from ever waiting for a value's sync. But a value is named by its version, which is not known until it is executed, and joiners and resends would need a second stream |
| **Drafts:** each member takes the values out of an entry, appends them to a file of that shard as table blocks, and logs the rest. The flush adds an index and ingests that file | Kept. No message changes, and whatever goes wrong falls back to a second write |

Pebble's writer cannot do this, since it holds each block back until the next key and wants keys in order. A block of one value
takes 15 lines, and the index and footer 50. Pebble reads blocks wherever the index says that they are. So a flush can append the values that a draft lacks, and
leave out those of dropped entries. All packs are now written so. That ties the store more closely to version 4 of Pebble's tables.

**A dropped entry may have used the same name** as a committed one, with other bytes. So a flush is lent only the values
of entries that the log still holds, at or before the flush's position. Comparing checksums instead would have cost a pass over every value.

## Making a round durable
A round now touches the segment and one draft for each shard that has a save in it. A bare test with three writers, and four saves a round:

| Files | Median of a round, ms |
|---|---|
| One | 0.45, 0.52 |
| Five, overwritten, side by side | 0.76, 0.89 |
| Five, overwritten, one after the other | 1.8, 1.8 |
| Five, appended to, side by side | 1.4, 1.4 |

I built three forms. These are single runs on a crowded machine, whose bare sync had a p99 of 10 to 20 ms, so only the large steps mean much.

| Form | Trades/s | Rounds a second, of three nodes | Trades' p99, ms |
|---|---|---|---|
| Drafts synced one after the other, and then the segment (d2dde04) | 60,000 | 110 | 184 |
| All side by side, through the page cache (e08fdc1) | 60,000 | 342 | 64 |
| Direct writes, appended | 50,000 | 682 | 61 |
| Through the cache, over old files | 50,000 | 1,188 | 47 |
| **Direct writes, over old files** (67cf10f) | 50,000 | 1,632 | 36 |
| No drafts, on the same cluster, while its log grew | 50,000 | 1,568 | 45 |

**Wrong guesses.**
- I chose the first form because a valid record then proves its values, and expected a flush with nothing to write to be free. On a shared disk there is always something.
  And a slow round gathers saves of more shards, which makes the next slower. Side by side, a start has to check the last round's values.
- I let a round extend at most four drafts, and logged other entries whole. When rounds were slow, half of the values went that way, and the flush took few of the drafts.
  That wrote 12,000 bytes a trade, just when the disk was short. The limit is now 16.
- Direct writes were clearly better in that table. Later, with spare files and spare threads, they were not: 18 and 26 ms against 20 through the cache.
  They make collection read from the disk, about 1,500 bytes a trade. They stayed because they never write a synced block again.

## Fewer syncs
A head takes saves at most every 10 ms while its node has small writes too (07a09a6). With 25 ms there were half as many syncs of drafts, 7,700 against 16,300 in a run,
but the trades' p99 was 22 and 22 ms against 18 and 26, so 10 stayed.

## What drafts gain by themselves
67cf10f against the same with no drafts, in turn on the disk of an idle Zen 3 machine, with 300 realms and runs of 15 and 20 s. Both reuse files, and neither has the scheduler or rounds.

| | No drafts | Drafts |
|---|---|---|
| Disk bytes a trade | 12,500 to 13,200 | **7,800 to 8,200** |
| CPU µs a trade at 90,000/s | 76, 83, 79 | **61, 60, 60** |
| Disk use over live data | 2.3 | 2.0 |
| p99 at 60,000/s, ms | **10, 7, 6** | 32, 25, 32 |
| p99 at 90,000/s | 274, 13, 41 | 45, 35, 29 |

**So it is a trade-off, and on a quick disk at a moderate rate drafts lose.** A round ends with the slowest of its syncs, and each draft's begins only when
its goroutine has a thread: 0.3 to 1 ms later at the median, and 2 to 10 at the p99. A sixth to a third of them were appends, for want of a spare file.
When the disk is short of bandwidth they win: on the shared machine at 70,000/s, 26 and 18 ms against 829 and 30. Those two runs without drafts were also filling a growing log with zeros, which flatters drafts.

## The choice
A second sitting had the rounds, the scheduler and spare threads, a fresh cluster for each way, 250 realms and runs of 12 s.

| | No drafts | Drafts | Drafts from 256 KiB, and saves every 25 ms |
|---|---|---|---|
| p99 at 60,000/s, ms | **8.5, 7.1, 8.0** | 16, 9.8, 17 | 8.4, 72, 128 |
| p99 at 100,000/s | **41, 15, 13** | 116, 35, 22 | 63, 31, 170 |
| Bytes a trade at 100,000/s | 12,400 | 7,900 | 9,700 |
| CPU µs a trade there | 53 to 60 | 51 to 58 | 50 to 55 |

The score is the p99, so drafts became `--write-once`, off by default (d2e31de). **I chose on short runs, which had flattered before, and did so again.** In the
last sitting, with 120 s and 500 realms, the default had a p99 of 408, 119 and 1,917 ms at 60,000/s, and a bare sync beside it 22 to 29. The reference had 5.5, 6.9 and 35 at 30,000/s.
Drafts were not run for that long, and may well win there. That comparison comes first, and the scheduler against the old throttles ([background-work.md](background-work.md)) second.

One more sitting ran the reference and the default at the same 60,000/s, for 55 s. The host stole up to 39% of the CPU, so it settles nothing. The default had a p99 of 95 and 320 ms,
and the reference 3,875 and 3,087 with failed calls, but twice the stolen time or more. One run of each passed its time limit.

## What the device does
I had tuned for a day without looking at the device. A trace of its requests (`perf record -e block:block_rq_issue,block_rq_complete`) shows
that it is **one server with one queue.** Requests complete in batches, whatever their kind, and a flush by itself is nearly free.

| Direct I/O, with the machine's other cores busy | µs each, eight at a time |
|---|---|
| A write or read of 4 KiB | 27 |
| Of 64 KiB; 256 KiB; 1 MiB | 43; 195; 790 |
| 64 KiB over old blocks, with `fdatasync` | 90 |
| 64 KiB appended, with `fdatasync` | 182 |
| A discard, from the trace | About 400 for each MiB |

So its time is about 27 µs a request and 0.7 µs a KB, and a sync waits for all that was given before it. An `fdatasync` is
three trips through that queue: the data, the inode with its new time (this ext4 has no journal), and the flush. A trade waits for up to two rounds, on the slowest of three nodes.

That explains the first verdict. A draft of one save costs three requests, which is more than writing its bytes again. With a round that waited
for every draft, 70,000 trades/s made 14,000 requests a second, and a round took seven trips.

## Drafts beside the rounds
A round no longer waits for drafts (204e725). Each shard syncs its own, and only its tickets wait.

| Way | Verdict |
|---|---|
| Sync the values first, and log the entry then | Not built. A start stays simple, but the trades behind a save wait for two syncs in a row, and their records need a queue outside the log |
| Write the drafts with no sync, and let the round's flush cover them | Not built. It is true of ext4 and XFS with direct I/O, and promised by neither |
| **Log the entry at once, and hold back the shard's ticket** | Kept. A mark says how far all values are synced. A start forgets what a shard logged from its first torn value on, since a gap would leave a recovery nothing to assemble |

A second reading found two faults at a start (562ac57). After a failed sync, Linux keeps the bytes in the page cache and calls them clean, so a restart took values for durable
that the disk lacked. A start now drops a draft's cache before it checks. That is tested on a model of the cache, not on a failing disk. And a torn record cost its shard
an intact one of the same entry in that segment. Of twelve planted faults the tests had missed three: two marks that claim too much, and a shard that is not woken. They now catch all.

The cluster below kept its data, and a throwaway switched settings every 2 to 4 s. Builds and tests filled the machine's other 15 cores, and a trade
took 100 to 120 µs of CPU, twice that of a quiet machine. Figures are the median p99 of four to nine turns, and **compare only within a row.**

| Change | Trades/s | Trades' p99, ms | Kept |
|---|---|---|---|
| Drafts within the round, against none | 70,000 | 46 against 26; rounds of 6 ms against 1.4 | |
| Drafts beside the rounds | 50,000 and 60,000 | Not switched. Rounds took 0.5 ms, and there were 3,200 a second against 440 | Yes |
| Saves every 25 ms instead of 10 | 50,000; 60,000 | 12.3 against 14.6; 18.2 against 18.3. Saves' p99 rose from 21 to 33 | 20 ms |
| Through the page cache instead of direct | 60,000 | Not switched. Reads from the device fell from 20 to 200 MB/s to none | Yes |
| Drafts of 4 MiB instead of 16, so that a flush cuts off less | 60,000 | 15.9 against 18.2, within the noise | No: four times the files |

At 80,000/s, while the host stole 17 to 21% of the CPU, both ways were overloaded. Without drafts the p99 stayed above a second. With them the backlog
drained, to 334 ms in one of two turns. So drafts are now the only way (71f609e), and the switch is gone. Joiners, and a shard with no spare draft, still log their values whole.

## Against the roofline
The reference (2ca34e6) and cc33d98 ran in turn for 120 s, on a host whose cores were about half as fast as on a calm day, with little else on the machine.

| Build | Trades/s | p99, ms | A bare sync's p99 | Bytes a trade | µs a trade |
|---|---|---|---|---|---|
| Reference | 25,000 | 9.5 | 5.5 | 14,000 | 235 |
| | 40,000, with 4% of the CPU stolen | 20.9 | 9.5 | 13,400 | 166 |
| | 60,000, two hours before, with 5% stolen | 37.4 | 16.1 | 13,500 | 120 |
| cc33d98 | 40,000 | 9.9, 11.1 | 3.0, 3.5 | 8,400 | 132, 137 |
| | 50,000 | 12.3 | 3.8 | 8,500 | 117 |

**That is about 1.6 times the reference's rate, where the target is 2,** and both rates only just hold. On a calm host, for 35 s at 80,000/s, the reference had 224, 18 and 2,095 ms
and this build 15, 311 and 39, at 88 and 63 µs. Those disks stall by themselves, so the medians differ by less than the runs do.

| The device's time at 90,000 trades/s | Share, by the costs above |
|---|---|
| 790 MB/s | 55% |
| 14,000 requests a second, a third of them inodes with a new time | Up to 38% |
| 164 discards a second | 8% |
| Busy, as traced | 69% |

The costs were taken while the machine was more crowded, so they add up to more than the trace. The bytes are within 1,000 of their floor of 6,000 and collection. What stands in the way:

- **The device is full at about 130,000 trades/s,** by that trace, and not at the 180,000 of the quicker disks. A p99 of 10 ms needs it well under half full, since a trade makes up to six trips through its queue on the slowest of three nodes.
- **A median of 4.3 ms leaves 5.7 for the tail.** A round of the log takes 0.5. The rest is five hops through [clocked rounds](rounds.md#the-clock-on-a-disk), and gets, which touch no disk, have a p99 of 5.5 by themselves.
- **A draft's sync** takes 1.4 ms at the median and 6 at the p99, of which 0.25 is the start of its goroutine. About a tenth of them append, and take 2 ms.
- **[Discards](background-work.md#what-is-left)** are most of the device's long batches. This is the one that a change of ours could remove.
- **Not tried:** two rounds of the log in flight, which would spare a trade the wait for the round before its own.
