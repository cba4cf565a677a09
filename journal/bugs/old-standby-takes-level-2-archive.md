# A standby of 0.6.0 took an archive of level 2

Area: upgrades. State: fixed.

**Found by** a model tester. After `promote`, an expiring ID whose commit had been undone answered `APPLIED`.

**Cause.** An entry names the level that it needs in a field that release 0.6.0 does not read. Its nodes store tombstones and marks of level 2, and do not heed them.

**Fix.** The archiver raises `format` in `archive.json` to 2 before it adds the first entry from level 2. Release 0.6.0 reads that file again after each batch of entries, so a running standby stops too. An archiver of 0.6.0 would not raise it, so the nodes refuse it the first such record. Plain backups keep their format: 0.6.0 heeds their `level`, and they are the way back from an upgrade.

**Test.** `TestAnArchiveLeavesTheLastReleasesFormatAtLevel2` and `TestTheLastReleasesArchiverGetsNothingOfLevel2`.

**Cost.** After `catena upgrade` the command of 0.6.0 cannot read the archive, even for earlier times. `archive.json` is replaced once, so a mirror of the archive must copy changed files too.
