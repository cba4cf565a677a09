# The node log

All numbers come from `internal/replication/wal/bench_test.go` on a 32-core AMD EPYC virtual machine with ext4 on one virtual disk. Other work ran on the machine at the same time, so the p99 figures move a lot between runs. CPU per entry includes the benchmark's own load generator.

## A round costs more than its bytes

I expected the cost to be per byte. `BenchmarkRound` (2 cores, two runs) says otherwise:

| Bytes in the round | Direct, CPU µs | Through the page cache, CPU µs |
|---|---|---|
| 250 | 66, 67 | 70, 75 |
| 8 KiB | 64, 66 | 75, 82 |
| 64 KiB | 74, 75 | 88, 89 |
| 512 KiB | 137, 159 | 190, 199 |

A small round takes about 0.12 ms. A writer that starts the next round at once therefore makes 8,000 a second and uses half a core, which for five nodes is a fifth of the 12-core budget.

So a busy log was made to start at most one round a millisecond (`pace.go`, commit bfaae73; its parent is the unpaced writer). Busy means over 4,000 tickets a second, and more than one in the last round. A caller who waits for each write is never held up. `BenchmarkAppend`, 4 cores, two runs each:

| Load | Mode | Unpaced: CPU µs an entry | p99 ms | Paced: CPU µs an entry | p99 ms |
|---|---|---|---|---|---|
| 30,000/s of 250 B | direct | 26.5, 23.7 | 0.3, 0.9 | 7.0, 8.0 | 2.4, 1.6 |
| | cached | 27.0, 24.6 | 0.8, 0.5 | 6.6, 8.6 | 1.5, 1.7 |
| 30,000/s of 6.6 KB | direct | 24.9, 23.5 | 1.3, 0.5 | 7.6, 11.4 | 1.7, 6.2 |
| | cached | 23.3, 23.7 | 2.3, 1.0 | 9.2, 10.2 | 1.7, 5.5 |
| 5 logs, each 10,000/s of 7.5 KB | direct | 25.7, 27.7 | 1.8, 1.0 | 10.5, 15.1 | 2.2, 2.5 |
| | cached | 31.3, 32.1 | 6.5, 0.8 | 15.1, 13.4 | 2.5, 2.2 |
| The same, logs not yet full | direct | 26.7, 26.7 | 2.8, 2.9 | 18.9, 21.1 | 3.4, 3.2 |
| | cached | 34.3, 35.9 | 5.9, 8.6 | 24.3, 26.7 | 9.1, 24.7 |

Pacing cuts the CPU of a full log to between a quarter and a half. The median wait rises from 0.1–0.5 ms to 1.3–1.6 ms. In a whole cluster [half a millisecond did better](commit-path.md#comparing-settings-on-a-host-that-drifts), and that is the pause now.

## Direct I/O against the page cache

Direct I/O won, but by less than I guessed. It is cheaper at each size in the first table, and clearly better in CPU and p99 while five logs are still creating segments. With full, paced logs the two are within the noise. It also keeps gigabytes of log, which are rarely read, out of the page cache. The benchmarks still run both modes.

Its price is that reads are cold, and that nearly sank it. With five of sixteen shards absorbing nothing at 200 MB/s, spilling read entry by entry through an empty page cache and fell behind: p99 was 508 to 2,101 ms, against 7 ms for the cached log. Reading the evicted segment once, directly, for all shards, and writing the spills directly too, gave 9 to 12 ms and 13 to 15 µs an entry. The slow spill is in bfaae73.

Rounds are packed, and the partly filled block is written again with the same bytes, as the page cache would do. Padding each round to a block would avoid that, but a 250-byte entry would take 4 KiB, and a quiet node's log would reach back a fraction as far. I did not build it.

New segments are filled with zeros first. Three runs with and without that, on five new logs, could not tell the two apart in CPU (19 to 21 against 18 to 19 µs an entry), and the p99 was 6.5 to 16 ms against 5.6 to 7.2 ms on a badly overloaded machine. That hints that a busy new log would do better without, and deserves a quiet measurement. It affects only the time until the log is full.

## Opening a full log

Scanning 4 GiB would take longer than the 2 s allowed, and an index entry for each 250-byte entry would take over 100 MB. So each segment begins with a checkpoint and with the previous segment's offsets. Memory holds one run for each shard and file, and offsets only for the current segment.

`BenchmarkRestart`, 4 GiB, 4 cores: Open took 0.76 s with the machine overloaded, and 0.3 s on a quiet one when it still read through the page cache. Most of that is checking the newest 1 GiB. Reading all shards at once ran at 1,209 MB/s (16 shards, 6.6 KB entries) and 894 MB/s (40 shards, 250 B), and at 322 MB/s for the latter under overload. The host may have cached the virtual disk.

## What the tests found

- A start that was killed between creating a parent folder and syncing it left that folder unsynced for good, and a later power loss took the whole log.
- Closing just after a new segment began left no spare, so a zeroed newest segment passed as one that was never used. Close now waits for the spare.
- Anyone who waited for a ticket switched off the writer's wait for the keeper, and the log reached six times its cap.

I planted 18 faults, such as a skipped sync, an unchanged salt on recycling, and a segment recycled before the next checkpoint. The tests catch all 18; two of them needed a new test. One more planted fault changed nothing, and the code that it disabled is gone.
