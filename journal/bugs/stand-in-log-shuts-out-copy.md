# A stand-in's own log can leave no room for its copy

Area: disk space. State: open.

**Fixed where the writes replace values, and open otherwise.**

**Found by** the model that tested the fix of [repairs from the logs](repair-from-logs-exhausts-disk.md). It is older than that fix.

**How it showed.** A node with a disk of 100 MiB stood in for a shard of 20 MB, and logged 110 overwrites of 1 MB. The missing node never returned. The stand-in's snapshot of 22 MiB was refused, and the chain still had two members after 200 s. Writes went on.

**Cause.** The snapshot would make the log needless, but must fit beside it first.

**A fix that was undone.** The grace period ended once a stand-in that had told of room to spare would be low or full with the copy, and nodes reported a loss of an eighth of their room at once. The marked test then passed 14 times of 14, the tester's script held for a stand-in, and 60,000 seeds passed.

The model tester of that fix found a worse bug in it. Another program left a stand-in 90 MiB of room, and it copied a shard of 60 MB during a short absence of one node. Its disk became full, and the chain refused writes until that node returned. Without the fix it took them all along.

**Fix.** Once a node's room is under eight times its stand-ins' logs, each asks its tail for the shard's size. It copies a snapshot if that is smaller than its own log, and leaves the disk short of full even beside that log. So the copies of any number of chains take less than they free, and another program's files cause none. On real nodes with 10 overwrites of 1 MiB a second, the chain was whole after 3 s and refused no write. Before, it refused 15 of 100 and stayed a member short. My first version filled the gap from the logs, which took the space twice and made the disk full for a moment.

**Cost.** Such a copy is in vain if the missing node returns.

**Still open.** A shard that grows with the log, one that was too large at first and is then deleted down, and a burst that fills the disk before the snapshot has claimed its space. Each needs the log to go first.

| Option | Why not |
|---|---|
| Drop the log, then copy | With the missing node's database it is the third copy of those writes, until the snapshot is complete |
| Drop it once the missing node is declared destroyed | The operator can do as much by emptying the folder, and an order to drop in a chain that is not whole needs a new safety rule |
| Compact the log into the keys' last values | A second kind of database, which recoveries would have to assemble from |

**Test.** `TestAStandInCopiesItsShardBeforeItsLogTakesTheRoom`. What is open has `TestAStandInWhoseLogFillsItsDiskStillGetsASmallCopy` and `TestAJoinerWhoseLogFilledItsDiskGetsAShardThatWasDeletedDown`, marked as known bugs. The second passes without its overwrites.
