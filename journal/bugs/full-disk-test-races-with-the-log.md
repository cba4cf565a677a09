# A test's disks were full for only a moment

Area: tests. State: fixed.

**Found by** a full run of CI on a crowded machine.

**How it showed.** `TestADiskThatBecomesFullCollectsItsDeadSaves` waited in vain for status to say that all disks are full. The dead saves were gone by then.

**Cause.** The test takes 40 MiB more than each node has room for. The logs still held the saves, and then gave back more than that: two nodes were full for 0.3 s, and the third never was.

**Fix.** The test first waits until the logs have shrunk. Its checks and limits are unchanged, the dead saves must outlast a longer wait, and they must now be collected with no help from the log.

**Test.** The test itself, which passed four times of four.
