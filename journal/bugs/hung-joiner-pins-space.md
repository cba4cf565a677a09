# A hung joiner kept its source's deleted data on disk

Area: disk space. State: fixed.

**Found by** the model tester of the libraries, and that of the system at scale.

**How it showed.** A joiner was stopped in the middle of a snapshot. Two minutes after all data was deleted, the source still had the files of its checkpoint.

**Cause.** The answer was written with no deadline.

**Fix.** The server now fails any answer that nobody takes for 30 s. The checkpoint is kept for 20 s more, in case [the receiver asks again](copy-starts-over.md), and is then deleted.

**Test.** `TestASnapshotThatNobodyReadsIsDeleted`, beside the tests of the deadline in package transport.
