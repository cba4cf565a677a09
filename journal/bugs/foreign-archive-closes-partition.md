# A partition's restore from another cluster's archive closed it, and hung

Area: backups and archives. State: fixed.

**Seen:** by a model tester. `restore --partition` without `--as` was given another cluster's live archive. The partition stayed closed, and the command said nothing. Release 0.7.0 refused at once.

**Cause:** the check for the cluster's own archive shared an `if` with a check of the level, and was deleted with that. The command then waited for its lock to show in the foreign archive.

**Fix:** the check is back, before anything is read.

**Test:** `TestAPartitionIsNotReplacedFromAnotherClustersArchive`.

**Cost:** none.
