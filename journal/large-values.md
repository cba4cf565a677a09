# Large values

## The problem
On Kestrel's shape a trade brings 1/30 of a save, which is 1,733 bytes for each of three replicas. Earlier profiles of
659e095 put it at 22,500 disk bytes: 6,400 of log, 5,300 of flushes and 10,700 of merges. Without saves, merges wrote at
most 220. A save lies among its player's counters, so every merge of those rewrote it. [kestrel-shape.md](kestrel-shape.md)
has the benchmark and its reference commit, caca7e7.

I took three things from the earlier experiments. A key prefix for saves gains nothing. A file of values at each flush
gives about 15,000 bytes. Leaving saves in the log gives less still, but takes them out of the database, which the design rules out.

## The options
| Way | Writes of a save on each replica | |
|---|---|---|
| A. Packs: values under keys in commit order, and a collector of our own | Log, pack | Kept: 6b41161 |
| B. Pebble's value separation, in 2.1.7 | Log, level 0, blob file | Built: 7c4061e, removed by the next commit |
| C. Pebble's main branch, which can ingest blob files | Log, blob file | Not built. The module proxy refused that version, and a store should not rest on an unreleased format |
| D. A second Pebble, whose own flushes separate values | Log, blob file | Not built. Two databases cannot change in one step, and its memtable would hold each save a second time |

A and B ran alternately, three times each, on the disk of an idle Zen 3 machine: 500 realms, each save overwritten once,
and steps of 14 s at 15,000, 30,000 and 50,000 trades/s. The live data was 11.0 GB on all replicas.

| At 50,000 trades/s | A | B |
|---|---|---|
| p99, ms | 4.5, 4.9, 36.9 | 6.9, 4.8, 6.5 |
| p99 at 30,000 | 43.0, 3.8, 5.9 | 4.5, 4.9, 4.2 |
| Databases, GB | 13.8, 13.8, 13.8 | 21.5, 21.4, 21.5 |
| Disk bytes a trade | 8,810, 8,910, 9,310 | 9,310, 8,580, 9,190 |
| CPU µs a trade | 130, 135, 132 | 143, 135, 139 |

**B had the better p99 in these short runs,** and the same bytes. But it was not paying its way. Its saves were still in
level 0 or dead in blob files, and it was at 1.95 times the live data and growing, where the limit is 1.5. Pebble learns
that a value is dead only when a merge brings both rows together, which on this shape takes very long. B also needs
columnar tables, which turns off the look-ups that cold data depends on. So A stayed. I did not find the cause of its slow steps.

## Naming
A value's key is its commit's version and its row's key. No commit writes a key twice, so the key is its place in the
commit, and the row needs no pointer beyond the version that it has anyway. Every replica gives a value the same name, and a
history of changes can find it from the same two things.

A restore and the upgrade bring old versions in the order of their keys. Under their own versions their packs would all
overlap, and Pebble would merge them. They take the last stored version with the next serial instead. That keeps
"packs never overlap" without an exception, so a flush and a collection can never touch the same range.

## Knowing what is dead
| Way | Why not |
|---|---|
| Look up the old row at each flush | Any small write or delete may kill a save, so every flushed counter would cost a read. A deleted prefix has no rows to look at |
| An index of large values in memory | 32 bytes each. With values of 4 KiB that is 600 MB for a node of 75 GB |
| Sample 16 values of each pack, and check whole only the packs that are chosen | Kept. It has no state, so a crash or a snapshot needs nothing |

## Choosing packs
A model of one shard (20,000 saves, flushes of 900) gave these bytes copied for each byte flushed. A pack's worth is
its dead bytes over its live ones, times a power of its age.

| Traffic | Waste allowed | Power 0 | 0.25 | 0.5 | 1 |
|---|---|---|---|---|---|
| Uniform | 1/3 | 1.17 | 1.18 | 1.23 | 1.41 |
| Long visits, Zipf realms | 1/3 | 1.08 | 0.66 | **0.51** | 0.57 |
| Short visits | 1/3 | 1.13 | 0.63 | 0.72 | 1.11 |
| Long visits | 1/4 | 1.33 | 0.86 | 0.68 | 0.77 |

I kept the square root and a third. Saves are 70% of a player, so a third keeps rows, packs and log under 1.5 times the live data.

## Two races that I missed
A later reading of the code found both, and each has a test. Pebble lists an ingested table a moment before its iterators
see it. So a census could judge a new value by its row's old state and **collect a live save**, and a read during a
collection could call a sound replica damaged. I had seen the same gap between Pebble and our own look-ups, closed it, and
taken Pebble itself for atomic. One lock around an ingestion closed both, but [a third race](ingestion-gap.md) lay in the same gap.

## Memory
A flushed save used to stay in the row cache, where the next save made it dead and set off an eviction of everything
around it. It now leaves at its flush unless its key is being read, and one that is replaced before its flush is freed at once.

## What was tried for the p99 on a disk
Single runs of 25 s, with 750 realms, on a Zen 5 machine whose other cores were busy.

| Change | Result | Kept |
|---|---|---|
| Pace flushes by the log's speed | At 150,000 trades/s in memory, 4.6% of the CPU went to copying saves to the log's spills, a third write. Afterwards, on the disk at 60,000, there were no spills | Yes |
| Start writing tables every 256 or 128 KiB, not 1 MiB, with packs of 4 MiB | p99 at 80,000: 11.5 and 14.9 ms, against 10.3 and 10.3 | No |
| With that, four small entries in flight, not two | 10.9 ms | No |
| A block cache of 16 MiB, to shorten garbage collection | Marking still took 23 to 37 ms, against 29 to 51 | No |
| No collection until the heap's limit | p99 at 60,000: 8.9 and 10.2 ms, against 9.3 | No |

**Discards are not proven either way.** A's slow steps came while it deleted packs, and B deleted nothing. On this machine,
a trace of the block device under load showed a pack's discard taking 1 to 6 ms, and no request over 6.1. On an idle Zen 3 machine,
each deletion of 16 MiB held a sync for 4 to 7.5 ms. Truncating the file by 1 MiB at a time held none for over 1.2 ms.

**A quiet log is slow to grow back.** It shrinks on an idle cluster, and fills each new segment with zeros. A jump from
nothing to 60,000 or 70,000 trades/s doubles the log's bytes for about 12 s, and the two runs that began so had a p99 of 90 and 150 ms. That is left.

## Against the reference
The reference, packs (725288a) and PostgreSQL ran in turn on the disk of one idle Zen 3 machine, with 750 realms and each save
overwritten twice. Half the size was chosen so that the reference would fit the disk. The sitting was cut off at its hour, before the third long run of the last two.

| p99, ms | Steps of 10 s | Runs of 120 s, with their worst 10 s | Disk bytes a trade; use over live data |
|---|---|---|---|
| Reference | 6.1 at 10,000; 7.2 at 15,000; 6.0 at 20,000; 139 at 30,000; 1,694 at 42,000; 12.5 at 50,000 | 510 at 20,000; 200 at 15,000; 216 at 11,000 | 23,900 to 36,700; 2.6 to 2.9 |
| Packs | 6.5 at 40,000; 22 at 50,000; 5.8 at 60,000; 8.2 at 70,000; 13 at 80,000; 12 at 90,000 | 352 at 70,000; 553 at 53,000 | 10,700 to 11,000; 1.67 |
| PostgreSQL | 184 at 5,000; 17 at 10,000; 19 at 15,000; 30 at 20,000; 23 at 30,000; overloaded at 40,000 | 18 at 5,000; 13 at 3,000 | Not measured; 1.24 |

**Nothing held for 120 s, so there is no score and no ratio.** Short steps flattered, as I had been told they would, and I tuned on runs of 25 s.
The gets kept 3 to 7 ms in the long runs, so the stalls are in writes. The reference has them at a fifth of the rate, so they are not the disk's bandwidth.
In both long runs of packs the debt fell by 3 GB or more, so merges left over from the load were deleting files. The next things to do:

1. Trace the block device through a run of 120 s on a machine that shows the stalls.
2. If they are discards, free a table by truncating it in steps, once no reader has it open and no checkpoint links to it. Or write new packs over dead ones.
3. Rule out the log's growing back after the benchmark's rest.

The same shape with the page cache limited was not run.

Small trades lost nothing. In turn with 659e095, three runs each: the peak in memory was 954,000, 978,000 and 948,000 against 875,000, 988,000
and 777,000, and the p99 at 400,000 was 7.1, 8.3 and 8.4 ms against 8.6, 8.3 and 10.0. On cold data, in steps of 6 s, the p99 was
22, 14 and 14 ms against 21, 27 and 27 at 100,000, and 74, 36 and 12 against 39, 42 and 59 at 150,000. There it took up to 29% more CPU.

## What stands in the way
On the disk, those stalls, and then the device. At 80,000 trades/s the three replicas write 850 to 900 MB/s to one disk of about 1 GB/s, and 60% of
that is the log. The log's writer is in a write or a sync for 70 to 83% of the time.

With the files in memory, messages. This is one node at 150,000 trades/s, at 6b41161, under a real-time priority that keeps its idle threads spinning:

| Share of CPU, % | |
|---|---|
| Writing to sockets; reading from them | 21; 15 |
| The scheduler | 8 |
| Applying; executing and answering reads | 8; 8 |
| Flushes; collection | 5; 3 |
| Reads from the database, nearly all logins | 3 |
| The log's writer; its spills, now gone | 4; 5 |
| Merges | Under 1.5 |
