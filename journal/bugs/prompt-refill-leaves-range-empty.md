# A refill right after a forced recovery left a range empty

Area: backups and archives. State: fixed.

**Found by** a model tester. After a move, the source lost its disk, and the target went back to before the move. A `restore` right after `accept-loss` exited with 0, and two partitions were served as empty.

**Cause.** It routed rows by the status, which still had the move. So it skipped the range, and the founder then took it back.

**Fix.** It asks the open shards for their range tables.

**Test.** `TestARefillTrustsNoStatusFromBeforeARecovery`.

**Cost.** In a cluster whose ranges have moved, a refill pauses each open shard once, as a cut does.
