# A stand-in's own log can leave no room for its copy

**Open.**

**Found by** the model that tested the fix of [repairs from the logs](bug-repair-from-logs-exhausts-disk.md). It is older than that fix.

**How it showed.** A node with a disk of 100 MiB stood in for a shard of 20 MB, and logged 110 overwrites of 1 MB. The missing node never returned. The stand-in's snapshot of 22 MiB was refused, and the chain still had two members after 200 s. Writes went on.

**Cause.** The snapshot would make the log needless, but must fit beside it first.

**Why there is no fix.** None was tried. Dropping the log first is unsafe: with the missing node's database it is the third copy of those writes. A safe fix would end the grace period while the stand-in still has room for the copy, which is a change to the planner. That would not help a shard that was too large at first and is then deleted down.

**Test.** `TestAStandInWhoseLogFillsItsDiskStillGetsASmallCopy`, marked as a known bug.
