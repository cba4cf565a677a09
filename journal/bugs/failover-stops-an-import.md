# A failover stopped an import of keys that were there already

Area: backups and archives. State: fixed.

**Seen:** in `TestABackupOfEachReleaseRestores`, with servers frozen at random. The import ended with "outcome unknown". Nothing was lost.

**Cause:** a commit's guards find a key that exists, and the import then compares it. But a conflict after a lost attempt is reported as unknown, since that attempt may still arrive.

**Fix:** the import cancels that commit's ID, and then compares.

**Test:** `TestAnImportSettlesACommitThatIsInDoubtAndConflicts`.
