# A backup that was taken over dropped its successor's cut

Area: backups and archives. State: fixed.

**Found by** a model tester, in release 0.6.0.

**How it showed.** A suspended command was resumed, and the one that had taken over started from nothing.

**Cause.** A command that failed let go of its cut, even if it no longer owned the target.

**Fix.** It leaves the cut alone if the target has another command's draft.

**Cost.** If the successor has a cut of its own, the nodes keep the old one for an hour.

**Test.** `TestABackupThatWasTakenOverLeavesTheCutToItsSuccessor`.
