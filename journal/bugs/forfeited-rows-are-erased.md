# A shard erased the only copy of its writes to a range that had moved

Area: recovery. State: fixed with a limit.

**Found by** a model tester. It was an exception to the guarantees.

**How it showed.** The members and the first nodes came back on folders from before a reshard, while the later nodes were dark. They served a moved range, and confirmed 8 writes to it. After the rebuild the shard gave the range up, and erased those rows.

**Cause.** A range that a survey takes away became litter, like the source's rows after any move.

**Fix.** From level 4, a head in a cluster that has been rebuilt does not erase such a range. The rows stay on all replicas, under the alarm for kept copies, until [`catena discard --rows`](repeated-discard-erases-rows.md). Only a service that has gone back lets a shard serve a moved range, and that ends in a rebuild. So other clusters erase at once, as before. The rows are in no backup or export, since the shard does not own them.

**Rejected.** Writing the rows to a file would put them on one disk, and keep the shard closed while that disk is full.

**Cost.** No range moves until the discard, and the rows take their space. After a rebuild the alarm also follows a forced recovery in which the shard never served the range.

**Left.** The stale reads and the writes themselves have no cure while the later nodes are dark: every process that runs has the files of a plain power cut. As with any kept copy, no command reads the rows.

**Tests.** `TestASourceThatWentBackWithTheServiceStopsAtTheHaltAndKeepsItsWrites` and `TestForfeitedRowsHaveAnAlarmUntilTheyAreDiscarded`.
