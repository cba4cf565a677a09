# A follower that fell behind passed its memory

Area: memory and overload. State: fixed.

**Found by** the model tester of backups, as a restore that took a node of 128 MiB to 129. The project's records had the first cause as "an average, not a bound".

**How it showed.** A restore of 400 MB into 96 shards with `--parallel 96`, on three nodes that shared three busy cores and a disk: one node reached 151 and 147 MiB in two runs, and the others 115.

**Cause.** There were two.

1. A head's reservation ends when it has applied an entry, but a follower keeps the entry until it has applied it too. Each chain could leave one entry of any size at a follower whose flushes lagged, and then heads admitted more for other chains. The profile had 41 MB of such entries.
2. Pebble takes about 230 KB of heap for an open database. With 96 that was 22 MB, of the 35 that the budget leaves for all work.

**Fix.** A node counts the large entries that wait for its own log or databases. From two floors of the ledger on, its followers take only what fits their shares. They cut the other entries off the message, and ask for them again when there is room. That also replaces the messages that were held back for a crowded log, which could take 32 MiB for each replica. With this alone the highest node had 125, 125 and 126 MiB. The open databases now come out of the tables' budget, up to a third of it, and three runs gave 116, 115 and 118.

**Not chosen.**

- A reservation for each entry until it is applied: two nodes could each be full of entries that wait for the other.
- Holding the mark back: it bounds nothing that heads on many nodes send at once.
- Reading waiting entries back from the log: all replicas would do so when a flush ends.

**Cost.** An entry that is turned away is sent twice and waits for up to a tick longer. A node of 128 MiB with 44 replicas or more has 22 MiB of tables instead of 33.

**What it does not bound.** A middle member's entries that wait only for a later member rest on the heads' reservations, as do those of an epoch that is not open yet.

**Tests.** `TestAFollowerThatFallsBehindTakesNoMoreThanItHasRoomFor`, `TestAFullBacklogHoldsUpNoSmallWriteAndNoFailover`, `TestOpenDatabasesTakeTheirMemoryFromTheTables`, and `TestARestoreOfManyShardsAtOnceFitsTheLeastBudget`, which is no longer marked.
