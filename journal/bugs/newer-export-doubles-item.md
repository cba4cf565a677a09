# A newer export beside an older one doubles an item

Area: backups and archives. State: open.

**Found by** a model tester of the import's claims.

**How it showed.** An export went into a new cluster. In the source a shop then sold its sword to a new partition, and a second export went into the same cluster. That exited with 0, and both had the sword.

**Cause.** A partition in use had to have all the export's keys, but could have more.

**Fix, in part.** If the import fills any new partition, those in use may have no key that the export lacks. No tester has seen this change.

**Still open.** The import knows only the partitions of which the export has a key, so it misses a shop that has sold its last. This check has now been broken twice. The simple rule would be that a whole export goes only into a cluster with no history, or into one that the same export has claimed.

**Test.** `TestANewerExportDoesNotGoBesideAnOlderOne`, whose second case is marked.
