# Request IDs as keys against records

Every trade has an expiring ID, which is kept for an hour: 36 million on a node. The head must know at once whether it has seen one, and a restart must not take longer as they pile up.

## Both ways

- **Keys:** each ID is a row, sorted at each flush and merged by compactions. The head asks Pebble's filters about each new one.
- **Records** (kept for expiring IDs): a UUIDv7 carries its time, so a flush stores one value per millisecond. Members append records to memory, and only the head hashes them. The head knows a span of time in which the disk has no ID that memory lacks, so a new ID needs no read.

CPU per reference trade, measured as in [write-back-tables.md](write-back-tables.md), with the same noise:

| | Head | Other member | Bytes to disk |
|---|---|---|---|
| Memtable, keys (eb3dd04) | 42.0 µs | 16.8 µs | 257 |
| Memtable, a record per entry, no index (eb3dd04) | 33.3 µs | 13.2 µs | 141 |
| Tables, keys | 8.4 µs | 3.1 µs | 86 to 100 |
| Tables, records by time | 3.3 µs | 1.6 µs | 92 |

The third row is still in the product, since IDs that the caller chooses have no time and never expire; it is the benchmark `named`. The run is too short to show the compaction of those keys, and keys would also need deleting, so the table flatters them.

A record per entry would need its index rebuilt at each start. With records by time, a shard with 36 million IDs opened in 5 ms and took its first write 0.1 ms later. Its snapshot of 1.8 GiB took 2.8 s to verify, send and receive. Both were on tmpfs.

## Clocks

The simple rule, "an ID newer than the newest on disk is new", fails when one client's clock is ahead: its IDs raise the mark, and everyone else goes to the disk. So IDs more than 250 ms ahead of the head are kept in a segment of their own, which stays in memory until its time has passed. Flushed IDs stay for 2 s, for requests that were slow to arrive. Each read of the disk also reports the next time that has an ID, and that is how the head learns its span after a restart or a wrong clock.

The window's edge moves only when the head's wall clock and the IDs accepted a window ago, by monotonic time, agree. The marks for that are replicated; in the head's memory they would be lost at each failover, and a shard that often changed heads would never expire anything.

Those two witnesses were not independent. A node's gateway makes IDs with the clock that its heads judge them by, so one clock that was a year ahead for more than a window took the edge with it, and new IDs stayed too old after it was put right. A test shows it. The head's clock now counts only as far as most members of the membership service confirm it. Their pings carry their time, and the node counts on from the last ones by monotonic time, so a write needs no contact with them.

I weighed three other witnesses, and built none:
- **The leader alone.** A member often shares a machine with a node, and then it is one clock again.
- **The chain's other members.** A chain of one has none, and every link's format would change.
- **A limit on the edge's speed,** by monotonic time. The edge must make up for the time that a shard was down, so it must be allowed to run faster than time, and a wrong clock that lasts long enough then still wins.

A head that has not heard from most members since its start expires nothing, which costs only space. If most of them are ahead as well, the edge still follows: nothing is left that could tell.
