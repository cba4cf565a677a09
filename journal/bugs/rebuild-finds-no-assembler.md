# After a rebuild a shard asked for `accept-loss`, with every write on a live node

Area: recovery. State: fixed.

**Found by** seed 7960822 of release 0.5.0.

**Cause.** A rebuilt service judges copies by the epoch table of the newest one. That was trimmed, so two databases were too old to be judged. The third node had a write that a later epoch had dropped, and folders without memos could not show that this epoch had opened. So every node had to keep its copy, and none could assemble one. Yet the third node's table had the missing epochs.

**Fix.** The table is extended backwards by those of all copies that share its first entry. If no copy has the missing epochs, nothing shows which history the old databases are of. The shard then still waits for an operator and an empty node. A table keeps 128 epochs, and in this seed one.

**Test.** `TestARebuildJudgesADatabaseByTheTablesOfAllCopies`.
