# A restore opened a shard that it had not loaded

Area: backups and archives. State: fixed.

**Found by** the model tester of backups.

**How it showed.** After a restore, one shard lost all its disks and `accept-loss` left it empty. A second `restore` reported 2,020 keys, the cluster had 909, and 11 of 20 orders ran again. The model tester of the operator's tools then showed the same with a single `restore`, during which a loaded shard was rolled back.

**Cause.** The command inferred "all shards are loaded" from "some shard is finished", and no step compared a count.

**Fix.** The command always reads the backup, and loads it into every shard that is not finished. It checks each file's records against the manifest. The finishing entry carries the number of records that the shard must have, and every replica ignores it below that; entries of earlier releases carry 0, and replay as before. A last look at all shards decides the exit code. A check in the command alone was rejected: a recovery could come between it and the entry. Cost: a run that only has to finish reads the backup a second time.

**Test.** `TestARestoreFillsAShardThatWasLostAfterIt` and `TestARestoreFailsIfAShardIsLostAfterItsLoad`.
