# The node with the last copy reached twice its budget while it was copied

Area: memory and overload. State: fixed.

**Found by** the model tester of the system at scale.

**How it showed.** Two of three nodes of 128 MiB lost their disks. All 200 snapshots began at once, and the third node reached 252 MiB.

**Cause.** A chain on its last copy waits for no throttle, and neither end of a snapshot asked the ledger.

**Fix.** A source reserves 2 MiB for each snapshot before it makes the checkpoint, and tells the other receivers to wait. A receiver's buffer is charged without waiting, since two nodes that send to each other could otherwise each wait for the other. Both buffers went from 1 MiB to 256 KiB. The node now reaches 123 MiB.

**Cost.** A node of 128 MiB sends about six snapshots at once.

**Test.** `TestASnapshotWaitsForMemoryAndItsReceiverIsToldToWait`.
