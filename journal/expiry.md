# Keys that expire

## The problem

A trial backend built session locks and expiring mail from a second key and a sweeper of its own. Every reader had to filter, and a game server whose clock was 60 s fast took a live lock.

## How a key goes

| Option | Verdict |
|---|---|
| Each replica hides a key by its own clock | A key comes back when the next read meets a slower clock. Rejected |
| Hide it by the shard's time, which never falls | No key comes back, but a range's cached digest would change with no write. The shard's time also stays ahead after clocks were. Rejected |
| Drop it in a merge | Replicas merge at different moments, so their checksums would differ. Rejected |
| **The head logs a delete** | Chosen. Guards, digests, holds, backups and the feed need no rule of their own |

A call that reads a due key has it deleted first, so locks are exact even when the sweep is far behind. That costs a trade one comparison for each key that it reads. A member that meets such a key sends the read to the head. It first went by the shard's time alone, which [is stale after an outage](bugs/outage-shows-expired-keys.md).

## Which clock

A lifetime counts from the later of the head's clock and that of most members of the service, and ends by the earlier.

The median of all four clocks would also keep one wrong clock from making a key late. But a member's time is only a lower bound, since its message may have waited. After a pause all three readings are old, and the median would shorten lifetimes. I did not build it.

For the same reason the members' pings [are not enough](bugs/slow-head-shortens-lifetimes.md) to count a lifetime from.

A step reads the clock before it takes its calls. A node that is paused between the two would count a lifetime from before the call was sent, so a lifetime never begins before its call arrived.

## Finding what is due

| Option | Verdict |
|---|---|
| An index of rows in the replicated state | Each put is two rows, and a blind put must read to remove the old one. Rejected |
| Flush whenever an unflushed key is due | With short lifetimes, all of a shard's trades are flushed twice a second. Rejected |
| **Each flush adds to a local index, and unflushed rows have timers** | Chosen. An item is only a hint, and the row is read again |

The sweep makes calls of its items, so it inherits parking, latches, holds and ownership. The head logs how far it has come, and each replica drops that range of its earlier flushes. That needs no field in the meta: the record acts like a deleted prefix, so a deadline that is written later survives however early it is.

## The pace

A million keys of one shard fall due at once. The figures are from three runs in turn, on 32 calm cores.

| | In one partition | In 100,000 |
|---|---|---|
| Pages as fast as they come (32c253de): all gone after, s | 1.8, 1.9, 2.0 | 2.0, 2.2, 2.3 |
| A trade's p99 meanwhile, ms | 6.3, 6.5, 8.2 | 9.3, 10.4, 9.5 |
| **One page of 512 in the chain at a time:** s | 3.3, 3.8, 3.2 | 4.2, 4.5, 3.9 |
| p99, ms | 4.3, 4.7, 4.1 | 6.2, 6.0, 5.5 |

On four crowded cores the p99 with many partitions was 19.6 ms against 6.7, in one run each. Only scans then saw a late key, and every trade sees the wait, so I chose the slower sweep.

That pace alone was wrong for a steady load. A shard that took 312,000 keys a second with a lifetime of 1 s, for 15 s, deleted the last 25 s late, and would have filled its disk. So each deadline that is written is now a debt, for which the sweep takes larger pages and does not wait. The same shard then took 141,000 to 167,000 keys a second, and the last went at most 145 ms late. Those runs of `BenchmarkExpiryUnderLoad` were on four crowded cores, one before the change and three after it. The table above is from before it; that case writes no deadlines while it sweeps.

## Ten million keys

In a million partitions they took 92 s, in one run on those cores and a shared disk, where a million in memory took 3.4 to 3.7 s. I suspected the disk, which was wrong: one node with its files in memory took 85 s. Three fifths of its CPU went to flushes, which sought each deleted row in every layer, and in their deleted ranges, to find long runs. They now step to the next row.

These are single runs of one node of 512 MiB on two crowded cores, with ten keys in a partition.

| Keys | 1 million | 3 million | 10 million | 20 million |
|---|---|---|---|---|
| CPU µs a key, with a seek | 2.7 | | 12.6 | |
| With a step | | 5.8 | 6.5 | 5.5 |

So the cost is level from three million on. A million are cheaper, I think because few of their deletes reach a flush or a merge in that time. On three nodes and 32 calm cores, ten million took 69 s in one run, against 3.4 to 3.9 s for a million. The largest node had 408 MiB of its 512.

A load of 30 million found [a worse fault](bugs/staggered-tables-stop-writes.md).

## When the sweep is behind

Scans [showed](bugs/scans-show-overdue-keys.md) the keys that it had not reached. No pace mends that, since any number can be due at once.

| Option | Verdict |
|---|---|
| Hide them by the shard's time | After clocks were ahead, new keys would die at once. Rejected, as above |
| Log a time before which all keys are gone, and hide by that | It must follow moves, restores and holds, or a key comes back. Each scan would still pass all the hidden rows again. Not built |
| Delete the keys met so far, and start the call again | Quadratic where live keys lie between them. Not built |
| **The head runs the call once to delete, and once to answer** | Chosen. Each key still goes by a logged delete |

The first run latches nothing, so no write waits for it. A key counts only once it is half a second late. Otherwise a range whose keys expire all the time would send its scans to the head.

The price is a wait in the place of a wrong answer. With five million overdue keys in one partition, on one node of 128 MiB and those two cores, a count took 10.3 s. A scan beside it ran out of its 10 s and was retryable. The node's peak was 113 MiB.

### Exports and old clients

Neither can have the head delete as it goes. These options were weighed on paper.

| Option | Verdict |
|---|---|
| An export leaves overdue lines out | A freeze just after it would show those keys again. Rejected |
| An export counts each partition first | It reads everything twice, and a whole cluster's partitions are not known. Rejected |
| **A cut says how far its sweep has come, and the export takes another if that is behind** | Chosen. It costs nothing while the sweep keeps up. An export of one partition waits for its whole shard |
| Release 0.5.0's client is turned away | It sends the read again at once, or holds up all others of the shard. Rejected |
| **Its read is parked, and looks again every 100 ms** | Chosen. It waits only if the replica has applied an expiry in the last 5 s, since a member cannot tell that nothing expires |

That client's range guards also left digests that knew of no deadline, over which another client's guard could pass. I found that by reading, and fixed it.

## The cost to other trades

These are the store's instructions for a trade of five adds, counted by cachegrind, with 64 in an entry.

| | Head | Follower |
|---|---|---|
| Before | 24,320 | 5,960 |
| With deadlines | 24,730 | 6,120 |
| The same, with three calls taken off the usual path | 24,640 | 6,040 |

So it is not nothing: 1.3% of the store's work over three replicas. A value has eight more bytes in memory, and none on the wire or the disk.

## Checks

I planted six faults, one at a time, and ran 1,000 seeds and the store's tests.

| Fault | First failing seed | The store's tests |
|---|---|---|
| A flush does not rewind the sweep | 12 | Fail |
| A start does not find the index | 10 | Fail |
| The index is trimmed past the cursor | 428 | Fail |
| The head trusts its own clock | 531 | Fail |
| A deposed head keeps its spent timers | None | Passed at first |
| The index is trimmed past a deadline that is not applied yet | None | Passed at first |

The last two now have tests of their own.

## What is left

- An item stays in the index until its deadline, with its key's name, even if the key is deleted.
- A renewal writes the whole value again.
- A key that overlapping reads over several partitions hold without a pause stays until they pause.
