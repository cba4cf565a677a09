# One shard's flush kept all others' deletes from freeing space

**Found by** the model tester of disks.

**How it showed.** On a full disk, 460 MiB were deleted in one shard while another had a flush that did not fit. No space came back.

**Cause.** Unhurried flushes take turns, and one kept the node's turn while it waited for space or for a merge. The upgrade's turn had the same flaw.

**Fix.** A database gives its turn back as soon as its tasks are held up. A delete in the shard whose flush does not fit still waits behind that flush, since a database changes only in order.

**Test.** `TestAFlushThatWaitsForSpaceHoldsUpNoOtherShard`.
