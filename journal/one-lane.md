# One lane to the disk, and what the slowest trades wait for

## The problem
[Sending saves ahead](saves-ahead.md) had left three nodes on one disk at 1.2 times the rate of 0.5.0, where a bare skeleton holds 2.5 times.

## How it was measured
A throwaway stamped one trade in eight at each stage, in memory that the load and the nodes share, and switched settings every 0.7 s. A p99 is the median of the turns' p99s, which flatters.
A setting that puts work off also flatters itself, since the next turn does that work. **All three hosts were poor.** One's disk fell from 800 to 450 MB/s, and two stole up to 30% of the CPU.
So compare only within a row. The skeleton was not run again.

| The mean ms of the trades around the p99 | Disk, 39,000/s in waves, before | The same with the lane | Memory, 170,000/s, before |
|---|---|---|---|
| Until executed | 1.4 | 1.2 | 2.6 |
| Down the chain | 1.0 | 1.0 | 3.9 |
| For the round before its own, on the slowest member | **4.6** | 2.6 | 1.3 |
| That round's write; its sync | **1.8; 3.4** | 0.9; 2.0 | 0; 0.8 |
| For a draft | 0 | 0 | 0 |
| Commit and reply | 1.8 | 1.6 | 4.1 |
| The share that met a node's garbage collection | 11% | 4% | **60%,** and none at the median |

So on a disk they wait for the log's own rounds. **A stream for the saves' bytes could gain at most 0.4 ms** there, which is what the chain takes beyond its median. It is not built.

## The device is a pipe
On the crowded build machine a trip to the device took 43 µs, a flush no more, a written KB 0.7 to 1.0 µs, and a discard 120 µs and 0.4 for each KB. A round makes up to three trips, and each waits for all that is in the pipe.
The drafts took turns among themselves, with up to two pieces of 256 KiB, and all that had waited 10 ms went at once. Every flush, merge and collection had its own burst beside them.
The skeleton has one writer of each kind.

## The lane
Drafts that are written ahead, tables, the log's zeros and discards now take turns, and each waits in its turn until the disk has the bytes. A draft's sync follows its turn.
An earlier fixed gate had starved the drafts on a busy disk, so the lane widens with the square of the longest wait.

| Trades/s | Before | The lane, with pieces of 128 KiB | Other settings |
|---|---|---|---|
| 39,000 in waves, a calm host; about 6 between the waves | 12.8 | **8.2** | 8.5 with four times the patience |
| 97,000, with 13% stolen | 36 | 18.5 | 24 with 64 KiB, 23 with 512, 19 with no sync of drafts (a bound), 14.6 with all cuts put off |
| 140,000, which is 1,170 MB/s; a calm host, and one with 15% stolen | | 13.7, 18.4 | 16.9, 23 with 64 KiB; 13.4, 28 with 2.5 times the patience; 17, 19 with no sync of drafts; 14.8, 80 if bursts never grow; 14.6, 15.9 with 64 entries in flight |

No other setting was clearly better. At 140,000/s the saves waited for 0.6 to 3 s, so that rate does not hold.
A first form copied a draft's bytes to the page cache before its turn. In memory it was worse, 13.3 against 8.9 and 16.4 against 11.2, though more garbage collections also fell in its turns. The copy stayed within the turn.

## Discards
Counted on one node in memory, in MB/s. The rates differ, so the first column is scaled from 90,000 trades/s to the second's 70,000.

| | Before | After | Change |
|---|---|---|---|
| The ends of drafts | 6.5 | 3.0, and nearly all from the next row | A flush was near within a fixed quarter of the log, which was less than a draft lasted. It is now near if the next draft would end too late |
| | | Not counted again | [Every busy shard was also flushed each 40 s](bugs/busy-shards-flushed-as-idle.md) |
| Spares that nobody took | 3.3 | 0 | A node that is writing keeps up to its log's cap of them |
| The ends of collected packs | 2.8 | 6.4 | None. More spares are now at hand to be cut |

**Keeping spares puts discards off, and does not end them.** Collection turns packs of 16 MiB into packs of 2, so large spares gather while small files are made anew. The pool had 660 MB after a minute, against 240.
If a table takes no spare that is longer than itself, the cuts of collection end. But the pool then reached its cap of 1.5 GiB in 90 s, and freed 1.5 to 5 MB/s from then on. I left that out, for its space.

A trace just after a load showed 276 MB/s of discards, of about 2 MB each. I take those for the backing, whose surplus was freed all at once. It now goes at 40 MiB/s. None of these changes was timed by itself.

## Garbage collection
The tables are outside Go's heap, so that had only 35 MB, and by its allocations was collected about every 2 s. That is 0.4% of the CPU, but a collection takes every idle core, and a trade needs all three nodes.
A small heap may now have up to a sixth of the budget in garbage. On one node at 70,000 trades/s a collection came every 10 s.
In one run each at 170,000/s, with 14% stolen, the p99 of all trades was 10.2 ms against 13.0. Logins make nearly half of the garbage, in five copies of each save. That is left.

## Wrong guesses
- That setting the heap's limit, up to 40 times a second, stops the world. It does not.
- That a discard makes the next flush slow. It took 78 µs, against 93 after a write of the same size.
- That a disk's speed in its first seconds says what it sustains. One took 2,300 MB/s from `dd`, and later stalled at 800, taking 300 KB every 2 to 4 ms whatever was asked of it. No order of requests helps there, only fewer bytes.

## Against the targets
[The runs](#the-runs-against-050) compare 70dad0d with e0e7d106. They lasted 8 to 12 s, where 120 were asked for, and all passed their audits.
Rates are interpolated. In the third pair the host was crowded, and neither build held any rate.

| Case | Target | Found in the first two pairs |
|---|---|---|
| Three nodes on a disk, at a p99 of 10 ms | Twice | **1.47 and 1.25 times:** 103,000 and 81,000, against 70,000 and 64,000 |
| The trades' p99 in waves, over that between them | 1.3 | **1.31 and 1.64,** against 3.2 and 1.66. Both p99s fell |

**Both are missed.** The ratio of rates is also kind, since 0.5.0 was only just over 10 ms at 95,000/s. Twice its rate is 1,100 MB/s, which is about all that these disks sustain.
What is left to try is two rounds of the log in flight, since the round before its own is the longest wait of a slow trade, and tables that take no spare which they must cut.

The first throwaway, with the trace, is a patch in commit 4bbfecae.

## The runs against 0.5.0

Three nodes of 4 cores with their files in memory, one client and no TLS. The builds ran in turn, for 3 to 4 s in each case, on a crowded host. One run of 0.5.0 was lost to that.

```sh
TMPDIR=/dev/shm NODE_CORES=4 scripts/measure.sh "--nodes 3 --shards 15 --memory 12GiB" "trade --realms 100 ARGUMENTS"
```

| Arguments | 0.5.0 | Now |
|---|---|---|
| `--in-flight 65536`, with no CPU stolen: trades/s | 637,000, 955,000, 1,164,000 | 839,000, 897,000, 905,000 |
| `--rate 400000`: p50; p99, ms | 3.1, 3.1; 6.7, 6.5 | 2.4, 2.2, 2.5; 8.7, 5.7, 6.2 |
| `--via stream --in-flight 4000`, likewise: trades/s | 321,000, 373,000, 401,000 | 294,000, 352,000, 406,000 |
| Kestrel's shape on 150 realms at 170,000/s, on a calm host: p50; p99 | 3.6, 3.3, 3.4; 7.3, 7.1, 8.0 | 2.4, 2.4, 2.4; 6.5, 6.5, 6.2 |
| Its CPU, µs a trade | 44, 40, 40 | 51, 50, 51 |

Busy nodes [keep a loop on each core](seats.md), which shortens their waits and costs CPU.

**On one disk,** with Kestrel's shape on 200 realms, the builds ran in turn three times, for 8 s at each rate and 12 s with waves. Runs that short flatter both. No call failed. **In the third pair the host stole up to 16% of the CPU.** Each cell has the trades' p99 in ms, and then that of a bare sync beside them. The command is `scripts/kestrel.sh` with `REALMS=200 WARM_UP=1s LOAD_CORES=12-19`, but the rates ran as `--steps`, and the waves had 3 s of warm-up.

| Trades/s | 0.5.0 | Now |
|---|---|---|
| 50,000 | 6.8, 7.0, 26; 1.9, 1.9, 8.6 | |
| 75,000 | 10.8, 12.2, 49; 2.3, 3.3, 14 | 8.9, 7.8, 42; 2.4, 2.6, 9.0 |
| 95,000 | 10.2, 11.4, 32; 2.5, 3.3, 12 | 9.0, 15.5, 15.8; 1.6, 7.6, 4.7 |
| 120,000 | | 12.2, 30, 18.9; 3.0, 13, 5.4 |
| 40,000 with `--wave-every 5s --wave-length 2s`, in the waves | 22, 11.1, 15.1; 2.0, 2.8, 4.3 | 5.9, 8.7, 59; 1.4, 1.8, 11 |
| Between them | 6.9, 6.7, 9.0 | 4.5, 5.3, 56 |

At 95,000/s a trade takes 72 to 79 µs of CPU, against 55 to 62. The files take 3.0 times the live data of 1.5 GB a node, against 2.6 to 2.7, since a busy node keeps [spare files](../internal/storage/space/README.md#spare-files).

**With `--trades-per-save 8`,** an earlier build of this release, without [the lane](../internal/storage/background/README.md#the-turnstile), ran likewise on another host.

| Trades/s | 0.5.0 | That build |
|---|---|---|
| 15,000 | 9.3, 9.2, 7.3; 4.3, 3.5, 1.9 | |
| 25,000 | 14.3, 19.8, 12.4; 5.2, 5.2, 4.8 | 9.9, 9.6, 6.5; 4.6, 5.0, 1.8 |
| 40,000 | | 16.1, 17.8, 15.3; 6.7, 8.0, 7.0 |
