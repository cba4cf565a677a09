# Scans that cost what they return

An outside check found three histories that made a small scan slow in 0.2.0. All figures here are medians of 51 scans through the Go client, in ms, from the scan benchmarks in `internal/check/contract`. Each is one run on a 32-core machine with a load average of 30 to 120, so differences under a half mean little. A fresh scan took 0.3 to 0.7 in both versions.

| Before the scan | 0.2.0 | Now | Ten times as many, 0.2.0 | Now |
|---|---|---|---|---|
| 540,000 of 600,000 players deleted by prefix | 50 | 0.46 | 56 | 0.57 |
| The same, after a flush | 42 | 0.43 | 24 | 0.51 |
| Then 64 readers: peak MiB of a 256 MiB node | 722 | 222 | 1,446 | 226 |
| 500,000 keys put and deleted | 117 | 0.36 | 303 | 0.29 |
| The same, with the puts flushed | 388 | 0.40 | 1,583 | 0.50 |
| The first scan of that | 488 | 259 | 12,167 | 890 |
| 23,000 new keys before each scan | 59 | 0.79 | 377 | 1.2 |

At ten times the size a flush comes during the puts in either case, and the first scan of the fourth row took 1,600, against 3,963.

## Names in memory

0.2.0 sorted all of a partition's changed names when a scan came, and walked the deleted ones too. I rejected three ways without building them:

- A tree of all changed names charges every trade for keys that it merely rewrites.
- Sorting on a worker frees the lock, but the scan still waits.
- Sorted runs that are never merged make deletes hard to take out.

A scan reads the disk anyway, so memory needs to order only the names that the disk may lack. A write lists its name unless it replaces a live row, and a delete unlists it. Each row from the disk is looked up in the hash index for a newer value. The lists are leaves in the tables' own memory, so the budget counts them.

A follower that has evicted its cache cannot tell a rewrite from a new key. `BenchmarkFollower`, 6 million trades, old and new side by side, in CPU µs a trade:

| | All rows cached | A budget of 1 GiB |
|---|---|---|
| Names put in order after 256 | 2.21, 2.27 before; 2.33, 2.42 after | 2.32, 2.20; 3.02, 2.62 |
| The first time after 2,048 (kept) | 2.11, 1.96; 2.15, 1.98 | 2.33, 2.37; 2.75, 2.59 |

So such a follower pays about 0.3 µs a trade, of 10 to 60 for the whole trade.

## Dead rows on the disk

Deletes that are still in memory hide rows on the disk, and nothing can know those rows without reading them. So the first scan passes them, 64 KiB at a time so that the lock is held briefly, and records the range as a gap. Later scans start behind it. A consumer that pops one job at a time extends the gap by one row. Gaps are dropped at each flush, which saves keeping them right.

Flushing early when many deletes have come would shorten that first scan, but not to the time of a fresh one, and would add layers. I did not try it.

## The form of a deletion

Pebble loads all deleted ranges of a table that a scan touches, and steps over single tombstones one by one. Many small prefixes and long runs of single deletes were so each stored in the worse form. Ending a flush's file after so many ranges would not last, since a merge joins them again. The flush now reads what it deletes, and writes a range for 128 or more adjacent rows and tombstones for fewer. It stops looking after 2 s of waiting for the disk, so a cold shard's writes are not held up. The survey for [dead data](space-back.md) then removes the small ranges if they cover much.

## A login

A player of 111 keys and 75 KB, with 180 trades in the realm between logins. Through the client the median was 1.5 ms before and after, which is mostly the round of confirmations and the reply. In the store alone (`BenchmarkLogin`, three runs side by side) it fell from 695, 832 and 865 µs to 587, 713 and 667, with a first page that holds a whole player and a buffer that is used again. I had expected sorting to matter here, and it did not: trades add few names.

A later profile had 250 µs of CPU for a login, or 1.4 for each trade. Seeking in the layers, stepping through them, reading the save, copying the page and looking for newer values each took 12 to 17%.
