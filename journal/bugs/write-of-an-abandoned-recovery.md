# A write that only an abandoned recovery had committed was erased

Area: recovery. State: fixed.

**Found by** the simulator, with seed 24949, in the new rules for recoveries.

**How it showed.** After two `accept-loss` commands, a returning node dropped a committed write with no alarm.

**Cause.** An ordinary change of epoch had dropped the entry as uncommitted. The first recovery lacked that epoch, took the entry up and committed it. The second returned to the first history, whose rifts were worked out from its table, and that has none between two epochs in a row.

**Fix.** Such a place is a rift too if an earlier recovery ended beyond it. Seed 130158 of the same run is not mended. Its alarm follows a damaged member's report, and the check judges by the disk that the node has after it was destroyed, so the check looks wrong there.

**Again, after a rebuild** (seed 1602260, in a run of a million). A rebuilt service has forgotten the earlier recoveries, so it saw no rift there, and dropped such a copy. The special case is now gone: wherever rifts are guessed from a table, there is one before every epoch, which is how 80ec400 judged copies. Looking at the copy's own later openings was rejected, since a copy that only served as a source has none.

That went too far (seed 2476783): a head that had left with writes in flight could no longer assemble, and no other node could. Another history needs epochs of its own. So the places after the table's last gap count only if a node is silent or reports a later epoch. `TestARebuildDoubtsTheLastDroppedEntriesOnlyWhileANodeIsSilent` has both cases.

**Cost.** After a rebuild, a head that had left with writes in flight may get an alarm, and so may a copy that is older than the last 32 rifts. Such a shard's record keeps up to 32 rifts.

**Test.** `TestAWriteThatOnlyAnAbandonedRecoveryCommittedIsLeftOut` and `TestARebuildDoubtsEveryEntryThatItsHistoryDropped`.
