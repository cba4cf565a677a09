# A guest's key with a past deadline makes other keys vanish

Area: several partitions. State: fixed.

**Found by** a model tester, whose record of calls showed a key of garbage in the feed.

**How it showed.** A commit gave a key in a guest a lifetime of a few milliseconds, which had passed when the guest applied its part. Within seconds other keys, which had no deadline, were gone from all replicas. No fault was needed, and `verify` passed. Releases 0.6.0 to 0.8.0 have the code; the tester saw the loss in 0.7.0 and 0.8.0.

**Cause.** The record that applies a part ends its hold, and gives the hold's memory to a pool that all shards of the process share. `settle` then read the due keys' names from that memory. By then another shard could have put its own hold there, so the head logged the deletion of whatever name now lay at that place.

**Why no check saw it.** The simulator drew lifetimes or several partitions, never both. One test made the very call, and counted the expired keys without looking at which had gone. And on one goroutine nobody takes the memory in between.

**Fix.** `expireWritten` takes the changes that were logged, which point into the entry, for a guest's part as for a commit. `logSettlement` is the last user of the hold, and leaves no pointer to it behind. The trial fix copied the due keys beforehand, which would have left the next reader of that list the same trap.

Builds with the race detector or the tag `faults` now [spoil all memory that is given back](../poison.md).

**Test.** `TestAGuestsKeyThatIsPastItsDeadlineGoesWithItsPart` now checks which keys are left. Without the fix it fails in those builds.
