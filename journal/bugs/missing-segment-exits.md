# A missing dead segment ended the node

Area: storage. State: fixed.

**Found by** the model tester of disks.

**How it showed.** An absorbed segment was removed under a running node, which exited when its log came round to it.

**Cause.** The rename that recycles a segment passed every error on as a failure of the log.

**Fix.** A dead segment that is missing or cut short is replaced by a new file.

**Test.** `TestADeadSegmentIsRecycledOnlyIfItIsAsTheLogLeftIt`.
