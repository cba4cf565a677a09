# A backup made a closing copy look damaged

Area: backups and archives. State: fixed.

**Found by** the model tester of the operator's tools.

**How it showed.** A drain erased a head's copy during a backup, and the node logged that its sound database was damaged, which raises an alert.

**Cause.** Once the database began to close, the backup removed its checkpoint's folder while that was still being made, and the missing file was taken for damage.

**Fix.** Making and removing a checkpoint exclude each other, and none is made after its removal.

**Test.** `TestACaptureIsNotRemovedWhileItIsMade`.
