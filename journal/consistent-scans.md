# A consistent scan in linear time

**Superseded in part.** Long reads now run in [slices](fair-shares.md).

`ScanAll` sent each page's guard with every later page, and the replica summed all of those ranges again under its lock. Pages were 8 MiB. Once the earlier keys passed the 48 MiB that a request may read from disk, the scan failed as invalid.

The giving way and the favoured scan below have since been replaced by [slices](fair-shares.md).

## Options, of which only the last was built

- **Read all pages, then check each in a read of its own.** This is wrong, although versions never repeat. An item can move into a page after that page was read, and out again before it is checked, so every digest matches and the result lacks the item.
- **Read all pages, then check all in one read.** Linear, but that read holds the lock for the whole range, and meets the 48 MiB limit.
- **Keep a snapshot on the replica.** No writer could starve it, but a slow client would pin memory and files, and a failover would need the old way anyway.
- **Keep the version of each partition's last change.** It costs every commit, and trades anywhere in a realm would starve the scan of a quiet prefix.
- **Remember the guards that held.** The replica marks one stale when it applies a change in its range. The protocol stays as it was, so JSON callers and an update's later reads gain too, and a replica that has forgotten is only slower. A shard that remembers nothing pays one comparison for each batch of changes.

A guard is remembered when it is first checked, and not when its page is scanned, so a plain `Scan` leaves nothing behind. That reads each page's keys twice. I expected nearly twice the time of `Scan` from this, and measured less, probably because the pages are ten times as large as those of `Scan`.

The client still sends all guards each time. Pages grow by a 64th of what was read, so 2 million keys have about 140.

## Measured

`catena up --nodes 3 --shards 4 --memory 3GiB` on 32 cores at a load of about 60. Keys of 19 bytes, values of 16. Medians of three, with every page changed before each run so that nothing was remembered.

| Keys | Before: `Scan` | `ScanAll` | Slowest write | After: `Scan` | `ScanAll` | Slowest write |
|---|---|---|---|---|---|---|
| 100,000 | 0.09 s | 0.31 s | 45 ms | 0.11 s | 0.11 s | 18 ms |
| 1 million | 1.4 s | 4.4 s | 286 ms | 1.4 s | 1.8 s | 49 ms |
| 2 million | 2.6 s | 14.9 s | 292 ms | 3.9 s | 4.7 s | 31 ms |

The report that began this had over 100 s for 2 million keys, which these short keys did not reproduce. `Scan` of 2 million was slower after than before, but the store's scans had been reworked in between and the load varied; with only this change it took 2.8 s, and `ScanAll` 3.1 s. With `--memory 768MiB` the two took 3.6 s and 4.9 s.

## Calls that ended as invalid, or never

The limit of 48 MiB counted all that had been read for a call, and the memo of guards was emptied when it was full. Outside checks found three calls that failed through this, and a reading of the code found four more.

| Call | Cause | Now |
|---|---|---|
| A commit with many range guards | A prefix delete in flight in any partition kept every guard from being remembered | Only a change within the guard's range does, and the call is then retryable |
| A small scan after saves had shrunk | The disk still had the large values | The shard flushes, and the call is retryable |
| A large scan beside small guards | The 2,001st guard emptied the memo | A quarter is evicted, by rank |
| Gets under a deleted prefix; guards after one that fails | Values that were read on a guess used up the limit | At the limit, the call drops what it has not used, and reads only what stops it |
| Many scans in one read | Each looked at its first value after the reply was full | They do not start |
| Many scans with limits | Each read the large value of the key after its limit | Only that key's name is read |

Evicting the least recently used would still lose a scan's progress to 2,000 small guards between two attempts. A guard's rank is its keys times its call's operations, on top of a floor that rises with each eviction, so an abandoned scan ages out.

Rank does not help among equals. Eight scans of 999 guards each, taking turns, had not one answer after 40 attempts each. So one scan that has had to give way is favoured: its guards are not evicted until it ends or stays away, and then the next one is.
