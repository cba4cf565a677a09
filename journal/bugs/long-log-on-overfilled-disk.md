# A long log never shrank on an overfilled disk

Area: disk space. State: fixed with a limit.

**Found by** a model tester of moves, on a simulated disk.

**How it showed.** A log had grown to 409 MiB for an absent peer. Another program then took 64 MiB more than the disk had left. The node used up its reserve and refused all writes, although nearly all of its log was absorbed.

**Cause.** The log's keeper needed new blocks before it gave any back. It evicted segments only after it had prepared the next one, and removed them only after it had prepared yet another. A growing log may also be halfway through a segment's zeros when the disk fills. In each case the keeper waited for space that only it could free.

**Fix.** A log that is over its target evicts first, writes its checkpoint to the segment that it has ready, and removes the dead before it prepares another. A new segment gets its blocks before its zeros. If there are none it has the least size, which a piece of the reserve can hold.

**Test.** `TestAStretchedLogShrinksWithNoNewBlock` failed before, in both cases. On three real nodes the log above fell to 13 MiB, and writes went on.

**Left.** If all that is absorbed is too little to free a block and the reserve is gone, the keeper still waits for space.
