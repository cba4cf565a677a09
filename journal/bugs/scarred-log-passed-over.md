# A recovery passed over a log that had lost its word

Area: recovery. State: fixed.

**Found by** the model tester of forced recoveries.

**How it showed.** One flipped bit in an old entry made `recover --without` go on from a snapshot, although a node that was up had every later write.

**Cause.** The end of history came only from nodes that listed their run, and only a database counted as proof.

**Fix.** The disks set the least that a recovery must reach, and it goes as far as any copies reach without a gap. Histories are ranked by their last entry that may have committed, since the opening of an epoch that never opened outranks writes and stands for none. If a log has entries beyond a hole, `recover --without` is not offered.

If every member has reported, the recovery goes on and that log is kept under an alarm. Waiting would be wrong there: a hole among a head's last, uncommitted entries looks the same, and is within f. Entries have since come to [say what was committed](hole-hides-commits.md).

**Test.** `TestTheIntactEntriesOfAHarmedCopyAreUsed`, `TestARecoveryDoesNotGoOnWithoutANodeWhileALogShowsLaterWrites`, and scarred logs in the simulator.
