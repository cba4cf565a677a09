# An archive that was gone was called complete

Area: backups and archives. State: fixed.

**Found by** a model tester who read the code, before any release had it.

**How it showed.** With its folder moved away, `catena backup --follow` made the folders anew, and ended with "archived all up to" and exit code 0. Nothing there could be restored. It did not replace a deleted full backup either. A paused standby went on in a new archive in the same place.

**Cause.** The commands read `archive.json` and looked for a full backup only at their start.

**Fix.** The archive's ID is checked before each entry is added, and after entries are read. The newest manifest is looked for every 10 s, and at the end.

**Tests.** `TestAnArchiveThatIsTakenAwayEndsItsCommand`, `TestAnArchiveThatLosesItsFullBackupTakesAnother` and `TestAStandbyDoesNotFollowAnotherArchiveInTheSamePlace`.
