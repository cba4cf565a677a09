# Data thirty times the memory

## The problem

One node of 4 cores with 22 GB of players in 768 MiB, page cache included, held 10,000 to 15,000 trades/s at a p99 of 10 ms (3db67af6). The target was 40,000, with the store's layout and formats as they are. `scripts/cold.py` is the benchmark.

An earlier study had found two bugs, and pointed at the page cache. **The page cache turned out to matter least.** What mattered was work that grew with the number of files, and Go's scheduler and collector.

## How it was measured

*Quiet* figures are from virtual AMD EPYC machines that ran nothing else of ours, with all 22 GB. *Crowded* ones are from a machine whose disk and other cores were busy, with 4.5 or 9 GB and as many players online. There only counts can be trusted. Experiments skipped the audit, and most are single runs on data that earlier ones had aged. The commit "Add switches for trials on cold data" has the throwaways.

## What was changed

| Change | Why | Its own gain |
|---|---|---|
| No empty filter is kept. Others go without a scan of all tables, and stay out of the last eighth of the room once they have had to go | The last level's filter of one byte was dropped and read again without end, under one mutex | Not timed again. The study's prototypes took the file reads of a trade from 2.72 to 1.64, and then to 1.32 |
| A pack's age is the bytes of the later packs | Versions jump with each epoch, so old and nearly full packs were copied first | Not timed again. The study had 0.9 KB copied for a trade against 7.4 |
| The census of packs is kept, and updated from `Latest` | It opened every pack and looked up 16 rows of each, whenever a 24th of the data had been written. Nothing was collected meanwhile, and a census that took longer than that left time for one rewrite | Crowded, 30,000/s: counting fell from 5.0% of the CPU to 0.5% |
| A rewrite reserves the memory that its packs need | Five collectors held 8 MB each, which was all that the ledger has in common | 42 MB reserved before, and 0.9 after; 135 waits for it, and 1 |
| As many rewrites at once as there are cores | One takes 100 ms for 3 MB, nearly all in waits. With two, 2.3 of five collectors stood in line | 0.6 stood in line. That trace was at 30,000/s, and the first at 40,000 |
| IDs get a file of their own from 16,000, and not 2,000 | No merge joins those files, and they stay for an hour. Twelve flushes a second would leave 43,000 | After some minutes of trials, 3,400 of 6,700 files were such. None is now |
| The tables are listed once for all that a merge deletes | Each deleted file had the list built again | With the row above, lists fell from 17 MB of garbage a second to 0.9. All garbage fell from 77 MB to 25, but others' changes and half the data have a part in that |
| A walk of the folder is used again, for 1 ms a file beyond 1,000, and enters no folder twice | Each scrape of the metrics examined every file twice | It took 4.8% of the CPU with four scrapes a second. Not timed afterwards |
| Four cores get 10 places in Go's scheduler, also with 384 MiB | See below | Quiet, 30,000/s: a median of 1.5 ms against 2.7, and a p99 of 12 against 20 |
| The tables keep the memory that changes have lately taken | While the heap was short, the chunks that each flush freed went back to the system, to be faulted in again | `madvise` took 6.5% of the CPU in an overload. Not timed afterwards |

The two bugs together, crowded, at 20,000/s before and 30,000 after: 2.1 file reads a trade against 1.1.

## Places

A trace showed 22 reads of parked calls and 2.4 writers of drafts that were ready to run and did not, on a node that used 3 of its 4 cores. A budget of 384 MiB allowed 6 [places](store-cpu.md). Four [seated](seats.md) loops keep theirs while they nap. All else shared two, and kept them through every read and sync.

One quiet node at 30,000/s was switched every 4 s, with five turns each:

| Places | Median, ms | Trades' p99 in each turn | Gets' p99 | CPU µs |
|---|---|---|---|---|
| 6 | 2.7 | 14, 17, 20, 21, 24 | 7.6 | 89 |
| 8 | 1.9 | 9.2, 9.9, 17, 20, 24 | 7.6 | 97 |
| **10** | 1.5 | 8.6, 9.0, 12, 14, 26 | 6.0 | 92 |
| 12 | 1.7 | 12, 12, 17, 19, 22 | 7.2 | 98 |
| 8, with two seats | 1.8 | 8.1, 10, 14, 14, 17 | 7.1 | 88 |
| 8, and a call that waits for the disk gives up its place at once | 1.5 | 9.0, 9.7, 9.9, 12, 13 | 6.1 | 91 |

The last row may be the best, but it was worse than 12 places on the crowded machine, and it reaches into the runtime with `go:linkname`. More places cost something too: Go's collector marks on every idle one. Two repeats of this table, while the host stole up to 6% of the CPU, were overloaded in every row.

## What did not pay

Quiet, at 40,000/s, before the changes to files and places. Each is two steps of 10 s after a restart, in this order and on the same data.

| Way | Trades' p99, ms | CPU µs |
|---|---|---|
| As it was | 31, 123 | 75, 81 |
| With 30 GB of page cache (a bound) | 22, 33 | 73, 78 |
| Packs leave the cache once they are written | 45, 36 | 78, 75 |
| And are read directly | 21, 38 | 70, 76 |
| And drafts are written directly | 46, 471 | 78, 78 |

Even all the cache that it could want left the node at two to three times the limit. So **saves still pass through the page cache.** Bypassing it would also cost a node whose data fits a read for each login.

Seven further ways followed on that data, among them later flushes, one call in each read's group, and counters cached at a login. Nearly all were overloaded, and so was the first way when I repeated it. **That sitting measured the data's age, and not the switches.** The collector's debt had grown from 0.4 GB to 3, and the files of IDs must have too. I did not tell the two apart.

I had expected many saves to miss their drafts and be written twice. It was 2 to 9% of them, so nothing was done about it.

## The other cases

Crowded, with 6 GB and two steps of 7 s at 15,000/s. All three passed their audits. The runs are too short for the named IDs to leave the memory, and none has a score.

| Case | File reads a trade | Trades' p99, ms | A bare sync's p99 |
|---|---|---|---|
| Keys that come and go | 0.6, 1.2 | 7.6, 18 | 1.2, 1.8 |
| Named IDs | 1.6, 0.9 | 25, 11 | 15, 3.3 |
| Uneven realms, and 15 shards | 3.5, 0.8 | 22, 11 | 7.1, 4.6 |

Offered 60,000/s for 8 s, a crowded node applied 58,000 trades a second, with a median of 140 ms, and shed most saves. No call failed in the next step, at 25,000/s.

## What stands in the way

**The target is missed.** On a quiet machine 30,000/s had a p99 of 8.6 to 26 ms in turns of 3 s, and no run held 40,000.

- **The processor, and not the disk.** At 40,000/s a trade takes 70 to 80 µs, which is 3 of the 4 cores, while a bare sync's p99 is 2 to 3 ms. The profile is flat: the loops take 42%, and reads for calls, collection, merges and Go's collector 9 to 11% each.
- **Go's collections.** In a trace, each was an episode of 25 to 60 ms in which commits took over 6 ms. Even one in two seconds so decides the p99. In an overload the heap has 112 MB alive under a goal of 135, and is collected every 40 ms.
- **Saves fill the memtables,** so a shard flushes two or three times a second, and each flush is a layer. A merge then rewrites a base level of 91 to 98 MB for 15 to 22 MB of level 0. That is 1 to 2 KB of the 7 to 8 that a trade writes, where the target is 7. A base level that follows the size of level 0 should halve it, but its first change reshapes all levels. Saves that leave the memory once they are in a draft would remove the cause.
- **Work that still grows with the files.** Each flush and each rewrite lists all of its shard's tables. The first census after a start reads every pack, and nothing is collected before it ends.
- **A large debt is paid at the trades' cost.** The runs that began with 2 GB of it were overloaded at 30,000/s, although the host stole CPU from those too.

Not done: a durable record of dead saves, smaller filters and indexes, Pebble's own separation of values, and copies that give way to trades. Not measured: three replicas, half an hour of load, and a return or a rebuild at this size.

## The final comparison

0.7.0 (3db67af6) and 6f3573c4 ran in turn on an otherwise idle EPYC of 32 cores, with the newer script and load. Each run loaded new data and passed the audit, and none was left out. The steps took 20 s, where the target asks for 35, which flatters both builds. Later commits were not measured this way.

```sh
CATENA=SERVER LOADER=NEWER RATES=10000,15000,20000,25000,30000 TIME=20s scripts/cold.py FOLDER
```

0.7.0 scored 10,000, 10,000 and 15,000, and the newer build 25,000, 20,000 and 25,000. The medians are 10,000 and 25,000. Both lie near an edge: 0.7.0 once missed 15,000 with a p99 of 10.2 ms, and the newer build held 25,000 with 8.3 and 8.6. No run held 30,000.

The stolen CPU rounded to 0% in every step, and in a whole run the machine's cores waited 0.3 to 0.8 s for the host's. The lines are shortened, and their waits are in ms.

```text
0.7.0, run 1
10000: did 10014 p50=1.0 p99: login=6.9 read=1.8 save=23.0 trade=6.3 sync=0.7 failed=0 | cpu_us=215 device_reads=0.35 written_kb=7.0 | space=1.31 debt_mb=88..115 | holds
15000: did 14998 p50=1.3 p99: login=10.5 read=2.9 save=25.3 trade=10.2 sync=1.0 failed=0 | cpu_us=169 device_reads=0.34 written_kb=8.4 | space=1.32 debt_mb=138..242 | misses
20000: did 19975 p50=1.6 p99: login=12.0 read=3.9 save=26.5 trade=14.0 sync=1.3 failed=0 | cpu_us=128 device_reads=0.34 written_kb=8.4 | space=1.339 debt_mb=327..637 | misses
25000: did 23662 p50=17.9 p99: login=2442.5 read=2227.0 save=2770.4 trade=3384.9 sync=1.6 failed=139684 | cpu_us=128 device_reads=0.34 written_kb=6.0 | space=1.405 debt_mb=538..2164 | misses
30000: did 26437 p50=58.9 p99: login=4642.3 read=1680.6 save=8179.8 trade=2380.9 sync=1.0 failed=150665 | cpu_us=110 device_reads=0.26 written_kb=4.2 | space=1.472 debt_mb=2694..3033 | misses
score=10000 audit=ok
6f3573c4, run 1
10000: did 10024 p50=1.0 p99: login=4.8 read=1.5 save=22.3 trade=3.3 sync=0.7 failed=0 | cpu_us=191 device_reads=0.16 written_kb=6.9 | space=1.308 debt_mb=136..184 | holds
15000: did 14994 p50=0.9 p99: login=4.6 read=1.5 save=21.9 trade=3.5 sync=0.8 failed=0 | cpu_us=136 device_reads=0.18 written_kb=8.7 | space=1.321 debt_mb=168..122 | holds
20000: did 19993 p50=1.2 p99: login=7.0 read=2.4 save=22.0 trade=6.3 sync=1.3 failed=0 | cpu_us=118 device_reads=0.15 written_kb=8.3 | space=1.334 debt_mb=214..282 | holds
25000: did 25019 p50=1.4 p99: login=9.3 read=4.0 save=21.9 trade=8.6 sync=1.7 failed=0 | cpu_us=106 device_reads=0.15 written_kb=8.2 | space=1.35 debt_mb=295..325 | holds
30000: did 29983 p50=2.8 p99: login=23.0 read=9.5 save=29.3 trade=22.1 sync=2.7 failed=0 | cpu_us=110 device_reads=0.15 written_kb=8.2 | space=1.356 debt_mb=375..359 | misses
score=25000 audit=ok
0.7.0, run 2
10000: did 10019 p50=1.1 p99: login=6.4 read=1.8 save=23.2 trade=6.2 sync=0.8 failed=0 | cpu_us=219 device_reads=0.38 written_kb=8.2 | space=1.311 debt_mb=647..200 | holds
15000: did 14980 p50=1.3 p99: login=13.4 read=4.2 save=26.8 trade=13.8 sync=1.3 failed=0 | cpu_us=164 device_reads=0.34 written_kb=7.9 | space=1.318 debt_mb=122..191 | misses
20000: did 19980 p50=1.7 p99: login=13.8 read=4.2 save=27.5 trade=16.6 sync=1.3 failed=0 | cpu_us=131 device_reads=0.35 written_kb=8.7 | space=1.34 debt_mb=225..676 | misses
25000: did 24976 p50=23.3 p99: login=1783.8 read=1494.4 save=4379.6 trade=1979.9 sync=1.8 failed=34223 | cpu_us=126 device_reads=0.29 written_kb=6.0 | space=1.425 debt_mb=692..2676 | misses
30000: did 18831 p50=794.6 p99: login=5002.4 read=3341.3 save=8999.3 trade=5776.5 sync=1.6 failed=666399 | cpu_us=163 device_reads=0.23 written_kb=4.5 | space=1.493 debt_mb=3138..3881 | misses
score=10000 audit=ok
6f3573c4, run 2
10000: did 10011 p50=0.9 p99: login=4.0 read=1.5 save=22.3 trade=3.1 sync=0.9 failed=0 | cpu_us=196 device_reads=0.16 written_kb=8.8 | space=1.307 debt_mb=624..67 | holds
15000: did 15000 p50=1.0 p99: login=6.0 read=1.6 save=22.0 trade=4.2 sync=1.2 failed=0 | cpu_us=144 device_reads=0.18 written_kb=8.9 | space=1.314 debt_mb=93..89 | holds
20000: did 20001 p50=1.4 p99: login=8.6 read=3.0 save=22.1 trade=6.6 sync=1.2 failed=0 | cpu_us=129 device_reads=0.15 written_kb=7.9 | space=1.325 debt_mb=234..296 | holds
25000: did 24993 p50=2.0 p99: login=12.5 read=5.3 save=23.2 trade=11.8 sync=2.1 failed=0 | cpu_us=118 device_reads=0.14 written_kb=7.9 | space=1.337 debt_mb=230..232 | misses
30000: did 30070 p50=2.4 p99: login=19.1 read=8.6 save=26.8 trade=19.1 sync=3.1 failed=0 | cpu_us=106 device_reads=0.15 written_kb=8.4 | space=1.346 debt_mb=193..387 | misses
score=20000 audit=ok
0.7.0, run 3
10000: did 10013 p50=0.9 p99: login=4.7 read=1.5 save=22.4 trade=4.5 sync=0.7 failed=0 | cpu_us=212 device_reads=0.33 written_kb=7.1 | space=1.303 debt_mb=121..166 | holds
15000: did 15026 p50=1.2 p99: login=7.4 read=2.1 save=24.3 trade=8.8 sync=1.2 failed=0 | cpu_us=157 device_reads=0.32 written_kb=8.5 | space=1.323 debt_mb=184..117 | holds
20000: did 20038 p50=1.6 p99: login=12.1 read=4.1 save=26.5 trade=12.5 sync=1.3 failed=0 | cpu_us=128 device_reads=0.30 written_kb=8.3 | space=1.337 debt_mb=228..396 | misses
25000: did 24223 p50=14.7 p99: login=1253.4 read=991.2 save=4253.3 trade=2013.0 sync=2.0 failed=21328 | cpu_us=123 device_reads=0.33 written_kb=6.6 | space=1.42 debt_mb=565..2046 | misses
30000: did 29682 p50=31.7 p99: login=2126.9 read=1689.7 save=2580.8 trade=1953.0 sync=2.1 failed=54521 | cpu_us=111 device_reads=0.27 written_kb=6.4 | space=1.527 debt_mb=3041..4831 | misses
score=15000 audit=ok
6f3573c4, run 3
10000: did 9986 p50=1.0 p99: login=5.3 read=1.5 save=22.1 trade=3.7 sync=0.9 failed=0 | cpu_us=207 device_reads=0.18 written_kb=9.2 | space=1.318 debt_mb=629..89 | holds
15000: did 15020 p50=1.0 p99: login=4.8 read=1.5 save=22.0 trade=3.8 sync=0.8 failed=0 | cpu_us=138 device_reads=0.14 written_kb=8.3 | space=1.323 debt_mb=111..73 | holds
20000: did 20027 p50=1.2 p99: login=6.7 read=2.5 save=21.9 trade=6.0 sync=1.2 failed=0 | cpu_us=114 device_reads=0.14 written_kb=8.0 | space=1.333 debt_mb=145..205 | holds
25000: did 25000 p50=1.5 p99: login=9.3 read=3.5 save=21.9 trade=8.3 sync=1.4 failed=0 | cpu_us=105 device_reads=0.14 written_kb=7.8 | space=1.344 debt_mb=320..251 | holds
30000: did 29961 p50=2.1 p99: login=19.1 read=7.7 save=25.5 trade=17.0 sync=2.2 failed=0 | cpu_us=100 device_reads=0.15 written_kb=8.0 | space=1.35 debt_mb=228..515 | misses
score=25000 audit=ok
```
