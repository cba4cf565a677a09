# An export ended when a connection brought damaged bytes

Area: backups and archives. State: fixed.

**Seen:** by a model tester. It was among the known issues.

**Cause:** an export reads each shard over one connection, and made one attempt.

**Fix:** an export to a file empties it, and starts again from a new cut, as a backup does. Standard output cannot be taken back, so that export still fails, and its bookends keep it from being imported.

**Test:** `TestAnExportToAFileStartsAgainWhenItLosesAConnection`.

**Cost:** the work so far is done again.
