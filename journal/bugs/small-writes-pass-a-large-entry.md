# A small write waited until a large one of its shard was applied

Area: memory and overload. State: open.

**Found by** the model that made [the first fix](small-writes-behind-their-shard.md), as what that left.

**How it showed.** Three nodes of 128 MiB had 96 shards, and each sync took 100 ms. Beside 200 writers of 399 kB, writes of 16 bytes took up to 25 s.

**Cause.** A committed entry that waits for room in the tables counts in three bounds: the head's window, a follower's shares, and the backlog beyond which a member holds its mark back. One large entry fills each of them alone.

**Fix.** Any entry may pass such a bound, so the committed one that does is left out of the count. Bulk writes and moves still wait for it. My first version left out only the oldest entry. That passed the marked test and merely halved the waits, since a small entry often waits for the tables ahead of the large one.

| Runs of 20 s, with about 965 small writes | Over 1 s | p99, s | Longest, s | Large writes | Peak, MiB |
|---|---|---|---|---|---|
| Before, four runs | 70 to 104 | 5.5 to 5.9 | 7.9 to 25.1 | 86 to 89 | 102 |
| The first version, four runs | 31 to 47 | 2.5 to 5.0 | 3.4 to 8.0 | 84 to 86 | 101 |
| After, four runs | 13 to 22 | 1.2 to 1.5 | 2.0 to 2.9 | 84 to 87 | 100 |

**Left.** A chain commits in order, so a small write still waits while a large one is logged, or a follower turns it away. A read waits until it is applied.

**Cost.** A replica can hold one more entry that is not applied.

**Test.** `TestASmallWritePassesALargeOneThatWaitsForTheTables` and `TestSmallWritesPassOneLargeEntryAtEveryMemberAndLargeOnesDoNot`.
