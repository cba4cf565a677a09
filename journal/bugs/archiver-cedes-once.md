# An archiver tried only once to close its old cluster

Area: backups and archives. State: fixed.

**Seen:** by a model tester. After `promote --accept-loss` the old cluster came back, and its archiver found the archive closed. It ended without closing the cluster, which sold a sword again. It took one of three things: no shard up within 10 s, an archiver that had run since before `catena upgrade`, or the status of a member that had just started.

**Cause:** `cedeTo` made one attempt, and `MayCede` went by whatever status the command had last seen.

**Fix:** the archiver goes on until the cluster has ceded, is retired, or its leader says that its level is too low. It reads the closing entry with the same patience. No command starts from a member's status of the cluster's founding, or goes back to one of a lower level.

**Test:** `TestTheArchiverOfAClusterThatReturnsHasItCede`, `TestACommandFromBeforeAnUpgradeHasTheClusterCede` and `TestACommandDoesNotGoByAMemberThatHasYetToReadItsLog`.

**Cost:** an archiver of a cluster that stays down runs until it is stopped, and says why every 10 s.
