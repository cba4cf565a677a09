# A write that only an abandoned recovery had committed was erased

**Found by** the simulator, with seed 24949, in the new rules for recoveries.

**How it showed.** After two `accept-loss` commands, a returning node dropped a committed write with no alarm.

**Cause.** An ordinary change of epoch had dropped the entry as uncommitted. The first recovery lacked that epoch, took the entry up and committed it. The second returned to the first history, whose rifts were worked out from its table, and that has none between two epochs in a row.

**Fix.** Such a place is a rift too if an earlier recovery ended beyond it. Seed 130158 of the same run is not mended. Its alarm follows a damaged member's report, and the check judges by the disk that the node has after it was destroyed, so the check looks wrong there.

**Test.** `TestAWriteThatOnlyAnAbandonedRecoveryCommittedIsLeftOut`.
