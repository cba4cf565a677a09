# A command of another release backed up half a restore

Area: backups and archives. State: fixed.

**Found by** the model tester of backups.

**How it showed.** `backup` and `export` of 0.3.0 exited with 0 on a half-restored cluster of the next release, and the other way round.

**Cause.** The head only described its shard and the command decided. The field was renamed, and both sides read a missing field as "whole".

**Fix.** The head refuses the scan itself, which holds for any command. The command also reads the older field. A version in the path was rejected, since it would have stopped every backup job that still has the older program.

**Test.** `TestAHeadHandsOverNoShardThatLacksItsRestore`. `TestInterruptedRestoreCarriesOn` used such a scan to count a half restore's records, and now asks the shards for their counts.
