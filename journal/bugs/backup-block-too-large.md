# After an upgrade, a backup could succeed that no restore would load

Area: backups and archives. State: fixed.

**Found by** the model tester of the tools, with no fault.

**How it showed.** Under 0.4.0 a job gave 240,000 expiring IDs one time. After the upgrade, `backup` and `restore --check-only` exited with 0, and `restore` ended with "a block of 10951280 bytes is over the limit of 8388608".

**Cause.** A backup's scan goes in stints, and its cursor was a stored key. So a block could end only after a whole stored pair. 0.4.0 stored a flush's IDs of one millisecond as one pair, of any size. The command stored a block of any size, and only reading had a limit. No release had the bug.

**Fix.** The cursor also counts the records of its pair, so a block ends after any record, and the visitor's second function is gone. Writing a file has the same limit as reading it, so a backup now fails before it would store such a block.

**Test.** `TestAScanOfACaptureGoesOnAfterAnyRecord`, which the old cursor cannot express, and `TestABlockThatNoRestoreWouldReadIsNotStored`. The finder's script holds.
