# A shard with no data kept the hold of a read for good

Area: several partitions. State: fixed.

**Found by** the simulator, before any release had holds.

**Cause.** A head repeats votes in its tick, and a shard that had never recorded a request had no tick. A read over several partitions takes a hold without recording one. If the first vote was lost, the hold stayed, and kept out the shard's first writes to those keys.

**Fix.** Such a shard ticks while it has a hold, a decision or a call that waits.

**Test.** `TestFixedSeeds`: no hold may be left once the faults have stopped.
