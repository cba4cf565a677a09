# A reshard kept a backup from getting its cut

Area: backups and archives. State: fixed.

**Found by** a model tester, in release 0.6.0.

**How it showed.** With 300 shards and a reshard under way, `backup` failed with no fault.

**Cause.** Each of the reshard's polls logs an empty entry, and a cut failed if any log had grown.

**Fix.** Only an entry with content spoils a cut.

**Cost.** None.

**Test.** `TestOnlyAnEntryWithContentSpoilsACut`.
