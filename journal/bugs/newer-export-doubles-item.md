# A newer export beside an older one doubles an item

Area: backups and archives. State: fixed.

**Found by** a model tester of the import's claims.

**How it showed.** An export went into a new cluster. In the source a shop then sold its sword to a new partition, and a second export went into the same cluster. That exited with 0, and both had the sword.

**Cause.** A partition in use had to have all the export's keys, but could have more.

**A fix that failed.** If the import filled any new partition, those in use could have no key that the export lacked. But it knew only the partitions of which the export had a key, so it missed a shop that had sold its last.

**Fix.** [An export goes only into a new cluster](../import-claims.md), or into one that the same export has claimed.

**Test.** `TestANewerExportDoesNotGoBesideAnOlderOne`.
