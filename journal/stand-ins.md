# Stand-ins against riding out a stall

## The problem

A chain commits at the pace of its slowest disk. When one stalls, the chain can wait for it,
rebuild the replica elsewhere, or take a stand-in that logs new writes and copies nothing until
a grace period is over. Dropping the member with no replacement would acknowledge writes on two
disks, which the contract rules out.

## Measured

Six nodes of 256 MiB held 24 shards, with a million players and 1 GiB of other data, and took
50,000 trades/s on ten cores. Their folders were in memory, so the only slow disk was the one
that I stalled. It was under 12 chains. One run of each variant:

| Variant | Stall | Longest wait | Trades that failed | Snapshots begun | Whole after the stall's end |
|---|---|---|---|---|---|
| Stand-ins (chosen) | 0.3 s | 328 ms | 0 | 0 | no eviction |
| | 2 s | 440 ms | 0 | 0 | 0.2 s |
| | 10 s | 377 ms | 0 | 0 | 0.8 s |
| Ride it out (the stall limit set to an hour) | 0.3 s | 329 ms | 0 | 0 | no eviction |
| | 2 s | 2,031 ms | 0 | 0 | no eviction |
| | 10 s | 10,022 ms | 245,095 | 0 | no eviction |
| Rebuild at once (`--stand-in-grace 1ms`) | 0.3 s | 317 ms | 0 | 0 | no eviction |
| | 2 s | 2,950 ms | 186 | 25 | 4.1 s |
| | 10 s | 2,521 ms | 551 | 24 | 0.1 s |

Riding out is as good up to the detector's limit, and after that the wait is the stall. A
stand-in caps the wait at about 400 ms for three epochs a chain: one to admit it, one to bring
the node back, and one to promote that.

Rebuilding at once copied each shard about twice, away and back, and had the worst wait for a
2 s stall. I had expected it to cost only bandwidth. These runs were made before the fix below,
which may explain much of that wait; I did not repeat them.

## What a stand-in costs

- Until the node returns or the grace period ends, older data has two copies.
- A stand-in opens an empty database before it logs anything. That is several syncs inside the
  failover, and 450 of them at once when a rack of the large cluster goes.
- When every disk is slow, stand-ins make it worse. See the [failure detector](failure-detector.md).

## A joiner must never block

A joiner is on the commit path, so whatever holds it up stops the chain. In the 5 GB `join`, the
chain stopped for 6.8 s at the end of the copy, and 32,742 trades were turned away. I first
suspected the sync of a directory behind 5 GB of writes. A goroutine dump showed Pebble's `Open`
waiting for a compaction that it had itself started. Compactions are now held back until the
database is open. In the next run the copy took 27 s instead of 34 s, and no trade was turned away during it.
