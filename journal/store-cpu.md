# The store's CPU

A trade on Kestrel's shape should take 25 µs on three replicas. I profiled one node at 80,000 trades/s, with its files in
memory. The machine was crowded throughout (load averages of 15 to 100 on 32 cores), so a miss in the processor's cache
cost two or three times what it does on a calm one. Builds that are compared ran at the same moment, and the figures are CPU time.

## The roofline
A trade brings two gets, 1/30 of a save of 52 KB, and 1/180 of a login of 76 KB.

| µs a trade, on three replicas | Floor, estimated | Profiled, at 2461f45 | What the floor is |
|---|---|---|---|
| Execute | 1.5 | 5.0 | The same code, in batches of 64 |
| Apply, without saves | 3.5 | 5.7 | The same; half of it is waiting for an index slot and a record for each key |
| Apply's copy of saves | 0.5 | 0.8 | 5.2 KB at 10 GB/s |
| Gets | 0.5 | 1.4 | Two misses each |
| Logins | 0.4 | 4.7 | Ten reads and three copies of 76 KB: 70 µs |
| Flushes, without the saves | 1.5 | 2.6 | A sort, and 250 bytes through the kernel |
| **All** | **8** | **20** | |

So only logins were doing needless work. The rest ran the floor's instructions on a few calls at a time, with cold
caches. That is for larger batches to mend, and not for the store.

## Logins
`BenchmarkColdLogin` reads a player from under eight layers. Three runs each:

| Step | CPU µs | Bytes allocated |
|---|---|---|
| Before | 430, 445, 347 | 112,000 |
| `lookup` scans, with one read for adjacent blocks, and checks a save once and not twice | 294, 274, 294 | 85,000 |
| A page keeps its buffer until the reply, and is not copied | 254, 248, 248 | 2,900 |
| The rows' places in memory are touched ahead | 218, 210, 214 | 2,900 |

Pebble's iterator took each block through its cache, at the price of an allocation and an eviction. Our scan gives up at a
deleted range or 128 dead rows, and Pebble then starts again from the beginning, so no page mixes the two.
A third of what is left is `pread`. Each layer costs a block even if it has nothing of the player, since no filter helps a range.

The two hand-overs of a parked call take perhaps 25 µs of a login, which is 0.15 of a trade. I left them: the way round them is to read on the owner's thread.

## Calls that held the owner
Several replicas share a loop, so one's long call delays the others. I timed each call by its thread's CPU time.

| Call | Before | After | Change |
|---|---|---|---|
| A release | 600 µs on average, up to 1,600 | 15, up to 73 | Its saves are dropped 16 at a time, as steps of eviction |
| A new head's first retry, 200 ms back in 100,000 IDs | 11 to 14 ms | 0.4 | Only the chunks that can have that time are indexed |
| Eviction | 32 chunks in a call | 8 | |
| Shrinking the index | A rebuild of all of it | Two segments are joined | Not timed: these runs never shrank |
| A freeze | Up to 73 µs | | None needed |

At 50,000 trades/s, about 60 of a node's 330,000 calls in 10 s now pass 200 µs, and none passed 1 ms. Execute and Apply
still take as long as their batch does, which is 1.3 ms for a full entry of small rows.

## Small changes
`BenchmarkFollower/warm`, in two rounds:

| Step | CPU ns a trade | Bytes allocated |
|---|---|---|
| Before | 2,765; 3,793 | 74 |
| The index's directory holds its segments' addresses | 2,659; 3,596 | 74 |
| A generation's lists lie in the arena | 2,485; 3,536 | 31 |

The head gained at most 3% from both.

## Small players, ten times the memory
A smaller `BenchmarkHead/cold` allocated 1,614 bytes a trade before, 1,460 with the lists in the arena, and 955 once parked calls
and filters used their buffers again and a table was opened without reading every index. Its CPU fell by 2% at most.

**150,000 trades/s did not hold.** In four steps of 6 s the p99 was 85, 28, 61 and 92 ms, at 66 to 71 µs a trade. So the servers
used 10 to 10.6 of their 12 cores, where a calm machine had needed 8.6 before these changes. The other cores were saturated
meanwhile, and I got no calm run. Garbage collection is no longer the cause: marking took under 1% of the CPU.

| Part | Share of CPU, % |
|---|---|
| Look-ups, of which the kernel's reads are 12 and filters 4 | 38 |
| Merges | 17 |
| Applying | 11 |
| Executing and parking | 10 |
| Flushes | 9 |

The rest of a look-up is flat: a miss in the processor's cache at each of about ten steps. What stands in the way is still
[the number of rows](cold-data.md#what-stood-in-the-way-of-the-peak) that a player takes.

## What failed, or was not needed
- Touching a slot's next cache line too: 2,007 and 2,635 ns against 1,983 and 2,566, in entries of four trades.
- Page faults in the arena. I expected them in the profile, but it is touched ahead in the background, and none showed.
- Leaving a save in its draft, and not copying it to the tables, would gain 0.8 µs at most. A get of a fresh save would then need the disk. Not built.

## Reads from the device
With the tables evicted from the page cache each second, even gets from memory had a p99 of 20 to 61 ms, and half of the cores idled.
I expected logins to hold up other calls in the store. A trace showed something else. Go runs four goroutines at once on four cores,
and one that sleeps in a system call keeps its place until the runtime's monitor has seen it there twice. That monitor backs off to 10 ms.
On average 1.7 of the 4 places were held so: 0.8 by syncs of drafts, 0.4 by the log and 0.4 by reads. All four were for 7.5% of the time.

Package `cores` therefore gives the scheduler up to four spare places, while all work is still sized by the cores.
One cluster on the disk at 70,000 trades/s, switched every 6 s:

| p99, ms | 4 places | 8 places |
|---|---|---|
| Trades, tables cached | 35, 30 | 16, 12 |
| Gets, tables cached | 14, 6.4 | 6.3, 5.0 |
| Trades, tables evicted | 60, 47, 42 | 18, 32, 14 |
| Gets, tables evicted | 27, 18, 18 | 7.8, 8.3, 6.6 |
| CPU µs a trade, evicted | 63, 59, 58 | 70, 71, 69 |

That build's background work took the spare places for idle cores, and so seldom gave way. The kept one counts cores.
With it, on a busier disk, cached tables gave the trades 47 and 48 ms against 22 and 18. Evicted ones gave 162, 45 and 825 against
23, 105 and 216, and the gets 90, 16 and 28 against 8.6, 16 and 14. In the last three steps writes backed up with either setting, and
11,238 calls failed in the one with four places. I did not find why. **So the target of 10 ms is not met.**

**The price.** Where nothing waits for a disk, spare places gain nothing. With the files in memory at 160,000 trades/s, switched every
4 s, the p99 was 8.6, 7.3, 8.0, 9.2 and 10.7 ms with four, and 8.4, 8.2, 9.8, 31 and 11.1 with eight. The saturated run of small players
had 189 and 124 ms with eight. Its nodes have 256 MiB, and now get no spare place, since each takes a part of the heap.

The other way is to read without waiting, and to poll. It would not help the syncs, and I did not build it.
