# Spoiling memory that is given back

## The problem

[A guest's part deleted other keys](bugs/guest-expiry-deletes-other-keys.md), since it read a hold that had gone back to its pool. That lived through three releases. On one goroutine nobody takes the memory in between, so the simulator and the unit tests could not see it even when they made the call.

## Options

A model tester built all three, for every pool that it found.

| Option | Verdict |
|---|---|
| Overwrite the memory as it is given back, and reuse it as usual | Chosen. It is deterministic, and changes no allocation and no order |
| Never reuse it, and make the arena's free chunks unreadable | It finds a use that comes after the next taker's write. But it changes what the memory tests measure, and needs a branch at every `Put`. Not kept |
| With the race detector, write to it from another goroutine | It names both stacks, and found the bug with a test that checked too little. It needs the second option, and the tests of backups timed out under it. Not kept |

Copies of each frame and of each row that a reader lends were left out for the same reason: they would make the builds for fault scenarios use memory unlike the product.

## What it costs

Working space is filled for each call, and one large call leaves it large. So only its first 4 KiB and a list's first 64 items are spoilt. A stale pointer into small calls' memory still meets the pattern, and those are nearly all calls. Counted buffers and the arena's chunks are filled whole.

`poison.On` is a constant, so other builds have none of it.

## What it does not cover

The pools of Pebble, connect, gzip and zstd. Objects that are cleared before they are pooled need none: layers, fair rooms, turns and the gateway's workspaces. The bundles of `recycle` hold only pointers to calls, which are spoilt themselves. Three more were read, and hand no memory out: the buffer of the faulty file system's copies, a spill's read-ahead, and the batches of `rounds`.

Poison alone finds nothing unless a check looks at the result. The test that made the very call only counted the keys. And the simulator had to [draw the call](drawing-all-pairs.md) first.
