# Renewing keys filled the disk, and deleting them freed nothing

Area: disk space. State: fixed.

**Found by** a model tester of storage.

**How it showed.** 50,000 sessions of 3.6 MiB in all lived for 30 days. After 27 renewals each, disks of 256 MiB refused writes. They stayed full when all keys were deleted.

**Cause.** Each flush adds an item to the index of deadlines. The pass over it dropped only those whose rows were gone, ran only after deletes, and waited while the disk was full.

**Fix.** It drops every item whose row has another deadline, and [keeps up with the writes](../index-of-deadlines.md). A stretch that is mostly stale is replaced by one deleted range and its live items, which a full disk has room for. After 60 renewals the replicas had 33 MiB.

**Cost.** A growing index is looked through again and again: at a fiftieth of a core, and at up to a whole one once it has doubled.

**Tests.** `TestRenewedKeysLeaveOneItemEachEvenOnAFullDisk` and `TestFilesAndBytesLevelOffOverMonths`. The test of a long index wanted stale items of live keys to stay, and now wants them gone.
