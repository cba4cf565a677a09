# Getting the space of deleted data back

In 0.2.0 an idle cluster kept all that it had deleted: 939 MiB of 939 in an outside check, and 69 MiB of tables and 84 of log after two minutes in the test that is now `TestAnIdleClusterGivesSpaceBack`. There were four causes.

| Cause | Now |
|---|---|
| A replica flushed only when memory or the log pressed it, so the deletes never reached Pebble | It also flushes what has waited 40 s |
| The horizon of request IDs moved only with a write | The head offers it a move at each tick |
| Pebble merges as more is written, and the gate holds level 0 back further | A survey orders compactions |
| The log kept its whole cap, deleted values included | A quiet log shrinks while all the node's chains are whole |

## Finding dead data

Writes are blind, so nobody knows the size of what one replaces. I built only the last of these.

| Way | Why not |
|---|---|
| Count tombstones at the flush | It misses a large value that a small one replaces, knows no sizes, and is lost at a restart |
| Pebble's estimates of what tombstones cover | They miss smaller values too, and take a table's average size for each row |
| Read the old row at each write | It puts a look-up on every replica's commit path |
| Compact everything whenever the shard falls idle | The cost follows the shard's size, not the deletes', and a trickle of writes prevents it |
| **Sample the tables** | Chosen |

A survey takes 512 bytes at even distances, reads the first key of each one's block, and asks the newer layers whether they have that key. One mechanism so covers deletes, prefixes, smaller values and expired IDs, and it keeps no state. Stretches of samples in which more than one in eight is dead are compacted. It cannot see less than about 1% of a shard.

Trades make dead rows all the time, and merging those early would undo the gate's saving. So dead bytes must also exceed a minute's flushes. An idle shard meets that at once.

## Results

Real processes with 512 MiB each, values of 1,000 bytes, four shards, one run each. The machine's load average was about 100 on 32 cores. Sizes were read every 10 s.

| Case | Tables and log before, MiB | After |
|---|---|---|
| 939 MiB deleted key by key, one node | 1,264 and 4 | 0 and 4 at 40 s |
| 100 MiB deleted and flushed, then all three nodes killed and started | 101 and 128 | 0 and 4 at 20 s |
| Every second key of 300 MiB deleted, while eight callers add to counters | 304 and 326 | 155 and 326 at 50 s |

A busy log stays at its cap, since it would only make the same files again.

I first wrote a trim of the log of its own, with forced changes of segment. The work on full disks had meanwhile given the log a target size, so a quiet log now just gets the least target.
