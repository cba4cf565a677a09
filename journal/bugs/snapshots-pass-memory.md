# Snapshots of large values took a head to over twice its memory

Area: memory and overload. State: fixed.

**Found by** a model tester. 400 consumers began a snapshot of values of 4 MB, and a node of 1 GiB reached 2.3 GiB.

**Cause.** A page copied the value even when the ledger had refused the room. The poll then gave its lease back and waited, with its buffers.

**Fix.** A refused value is not copied, and a poll gives up its buffers with its lease.

**Test.** `TestASnapshotTakesInNoValueThatItHasNoRoomFor`. **Cost.** None.
