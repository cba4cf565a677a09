# A merge could be larger than the room that was kept for it

Area: disk space. State: fixed.

**Found by** a model that checked an old assumption: that no merge writes over 2 GiB.

**What Pebble bounds.** Below level 0 it widens a merge to at most 25 tables, which is 1,600 MiB here. It stops adding layers of level 0 at 500 MiB, but takes the first whatever its size, and all that this overlaps below. A compaction that is ordered to get space back takes every layer that overlaps its range. Up to five layers may wait without a merge, and one flush can have up to about 768 MiB.

**How it showed.** Package `disk` alone, with the largest level sizes, rows of 1 kB and random keys. After the flushes, a sixteenth of the keys was compacted by order. One run each, and none on a cluster.

| Flushes | Largest ordinary merge | Ordered merge |
|---|---|---|
| 28 of 128 MiB | 445 MiB | 896 MiB |
| 7 of 440 MiB | 880 MiB | 2,214 MiB |
| 5 of 512 MiB | 1,025 MiB | 1,540 MiB |
| 3 of 768 MiB | 1,543 MiB | 773 MiB |

**Fix.** The account keeps the larger of 2 GiB and what any database has waiting for a merge, with the size of the level below. That was 2,470 MiB in the second run.

**Cost.** A disk is full that much earlier, while one shard has over 1.75 GiB waiting.

**Tests.** `TestRoomIsKeptForAMergeOfAnySize` and `TestASurveyCountsTheLayersThatWaitForAMerge`.
