# A stand-in's own log can leave no room for its copy

**Prevented for stand-ins, and open once the disk is full.**

**Found by** the model that tested the fix of [repairs from the logs](bug-repair-from-logs-exhausts-disk.md). It is older than that fix.

**How it showed.** A node with a disk of 100 MiB stood in for a shard of 20 MB, and logged 110 overwrites of 1 MB. The missing node never returned. The stand-in's snapshot of 22 MiB was refused, and the chain still had two members after 200 s. Writes went on.

**Cause.** The snapshot would make the log needless, but must fit beside it first.

**Fix.** The grace period ends once a stand-in that had room to spare would be low with the copy. The ordinary repair then claims the space. A node tells the leader at once when it has lost an eighth of its room, since one report a second missed that moment on a small disk. A stand-in that was short of room from the start is left alone, or every restart in a crowded cluster would move shards.

**Cost.** Such a shard is rebuilt although its node might have returned in time. The copy's claim fills a small disk sooner, so writes are refused until it is installed: 64 and 74 of the tester's 110, which do not wait. The chain was whole within 10 s in both runs.

**What is left.** A shard that was too large at first and is then deleted down, and a log that takes all the room before the leader has acted. A new leader does not know that a stand-in had room to spare.

| Option | Why not |
|---|---|
| Drop the log, then copy | With the missing node's database it is the third copy of those writes, until the snapshot is complete |
| Drop it once the missing node is declared destroyed | The operator can do as much by emptying the folder, and an order to drop in a chain that is not whole needs a new safety rule |
| The stand-in fills its gap by itself once its log has half of its room | It knows neither the copy's size nor those of its other chains, and their copies could fill a disk that the logs would not have |
| Compact the log into the keys' last values | A second kind of database, which recoveries would have to assemble from |

**Test.** `TestAStandInCopiesBeforeItsLogLeavesNoRoomForThat` failed before. `TestAStandInWhoseLogFillsItsDiskStillGetsASmallCopy` passed 14 times of 14, ten of them on busy cores, but races the leader and so stays marked. `TestAJoinerWhoseLogFilledItsDiskGetsAShardThatWasDeletedDown` is marked as a known bug, and passes without its overwrites.
