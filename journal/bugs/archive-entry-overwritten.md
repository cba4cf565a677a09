# A late upload replaced an entry of an archive

Area: backups and archives. State: fixed.

**Found by** a model tester, in release 0.6.0.

**How it showed.** On a store that answers conditional writes with 501, the archive's command reported success, and nothing could be restored.

**Cause.** `Create` looked whether the file was there, and then fell back to a plain write. An upload of a killed command arrived after that of the next.

**Fix.** `Create` is one conditional write. A command also creates its first file a second time, and refuses a store that allows that. A plain backup's claim and manifest rest on the same call, so it does the same.

**Cost.** Such a store takes no more backups or archives. What it has can still be restored.

**Test.** `TestAStoreWithoutConditionalWritesIsRefused`.
