# An export failed at its end on a file system without hard links

Area: backups and archives. State: fixed.

**Seen:** by a model tester. With `link` refused, as on exFAT and many network mounts, `catena export FILE` did all its work, failed and deleted it. A backup there worked.

**Cause:** the export had its own way to name a finished file, without the backup's fallback.

**Fix:** both use `target.PlaceNew`.

**Test:** `TestAnExportNeedsNoHardLinks`, whose threads are refused every link.

**Cost:** none.
