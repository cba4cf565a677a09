# A backup had the command's format, not the nodes'

Area: upgrades. State: fixed.

**Found by** the model tester of the operator's tools, in the fix for blinded fingerprints.

**How it showed.** A released `catena backup` copied an upgraded cluster and called the long fingerprints format 1. A released cluster restored that, and then answered 300 of 300 retries of applied orders as invalid. The new `restore` loaded format 2 into a released cluster with the same result. A backup by the new command before the upgrade had format 2, and so was no way back.

**Cause.** The format was a constant of the command, and neither side told the other what it knew.

**Fix.** Heads and commands name their format. The manifest takes the heads'. A head hands request IDs only to a command that knows its format, and `restore` stops before its first step at a head that does not know the backup's. Cost: backup jobs need the new program. Long fingerprints cannot be turned into short ones, so the old command could not be served.

**Test.** `TestABackupHasTheFormatOfItsNodesAndRestoresOnlyWhereThatIsKnown` and `TestACommandOfAnEarlierReleaseGetsKeysButNoRequestIDs`. Both failed before the fix.
