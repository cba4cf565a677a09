# On a nearly full disk and crowded cores, collection took minutes

Area: disk space. State: fixed.

**Found by** the full CI, once: `TestDeadSavesAreCollectedWhenTheDiskFillsWithoutAFlush` saw one rewrite in a minute, and needed two.

**Cause.** On crowded cores background work gets only the pace that it asks for. The collector asked for its debt in 8 s, as if copying a byte freed one. Where a sixth is dead it takes five.

**A first guess** was that the census had missed the waste by chance. That can happen too: 1 of 6,000 censuses of those eight packs would have stopped at the same size.

**Fix.** The pace counts the copying. A database with few packs gets as many probes as one with eight full ones.

| Busy goroutines beside the test, on two cores | Before, s | After, s |
|---|---|---|
| 12 | 22 and 34 | |
| 40 | 50 | 15 |

Ten of those seconds pass before the collector looks at the disk.

**Cost.** Where packs are under half dead, collection takes more from calls, for a shorter time.

**Tests.** `TestCollectionAsksForThePaceThatItsCopyingTakes` and `TestACensusOfAFewPacksIsCloseToTheirWaste`.
