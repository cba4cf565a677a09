# A node had 129 MiB of 128 amid moves and backups

Area: memory and overload. State: fixed with a limit.

**Found by** one run of `promisecheck --clocks --moves --no-forced --archive 0 --workers 16 --hogs 0 --crowds 0 --seed 8` at b56de109, for 90 s on three crowded cores. It left no profile.

**How it showed again.** It did not. So the causes are only likely: they come from four heap profiles at 117 to 119 MiB.

1. A backup's finished piece reserved its length, but not its compressor or the spare room of its buffer. A piece of 256 KiB held 3.5 MB and counted 0.5.
2. A joiner read a fetched batch into a buffer that grew, and so allocated over twice its size. Batches reached 4 MB, where a node of 128 MiB reserves 2.75. One profile had 12 MB of them.

**Fix.** A piece counts all that its packer holds. A batch gets one buffer of the announced length, after a collection if the heap is at its ceiling.

| Three runs each; the changes were measured together | Before | After |
|---|---|---|
| That `promisecheck`, highest MiB | 119.7, 119.7, 119.3 | 113.5, 117.2, 115.9 |
| Backups of 51 MB from one node of 128 MiB in 8 s, in turn | 13, 12, 12 | 15, 14, 13 |

The runs of `promisecheck` overlapped on three cores, and the later three more so. An earlier pair of 15 s gave 23 backups before and 9 after, with the command at a low priority and tests beside it.

**Left.** A batch of 4 MB still passes that reservation. Idle packers are in no account until the collector takes them.

**Tests.** `TestAPackerCountsAllThatItHolds` and `TestALargeEntryIsInMemoryOnceAsItArrives` fail without the fix.
