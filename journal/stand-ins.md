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
- The log cannot forget a stand-in's entries, so once it is full it copies them to files of their own.
  In `disk-stall` at 497,000 trades/s, all chains' p99 doubled from 12 s into the stall. I take that to be the cause, but did not isolate it.
- When every disk is slow, stand-ins make it worse. See the [failure detector](failure-detector.md).

## A stand-in is only a log

At first a stand-in made an empty database before it logged anything. That took 15 to 69 ms
[of a failover](failover.md), and about 0.7 MB of heap, mostly buffers for a Pebble log that is turned off.
In a flapping cluster, databases were half of the heap of a node with 128 MiB.

| Option | Verdict |
|---|---|
| Make it in the background | Saves the time, but not the memory, or the syncs of 450 databases at once |
| Keep empty databases ready | Pebble's `Open` syncs anyway. Not built |
| Make none until something is applied, installed or served (chosen, d1e0a8f) | Saves all three |

The difficulty is a restart. A shard with a log and no database used to mean that the database was
lost, and with it entries that the log had forgotten. A stand-in that was taken for such a copy would not count
in a recovery, although it may hold the only copy of the newest writes. A mark for each stand-in would
put a sync back into the failover. So the node keeps the opposite, a list of the shards that do have a database,
and writes it when it makes one. If the list is missing or damaged, every shard counts as listed, as in older folders.

## A joiner must never block

A joiner is on the commit path, so whatever holds it up stops the chain. In the 5 GB `join`, the
chain stopped for 6.8 s at the end of the copy, and 32,742 trades were turned away. I first
suspected the sync of a directory behind 5 GB of writes. A goroutine dump showed Pebble's `Open`
waiting for a compaction that it had itself started. Compactions are now held back until the
database is open. In the next run the copy took 27 s instead of 34 s, and no trade was turned away during it.
