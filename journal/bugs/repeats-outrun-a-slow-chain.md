# Repeated letters filled a slow chain faster than it committed

Area: several partitions. State: fixed.

**Found by** the simulator, before any release had holds.

**Cause.** Each vote waits for an entry, even an empty one. Empty entries have no bytes, so no window bounded them. A chain that applied fewer than ten entries a second got one for each repeat, and fell further behind without end.

**Fix.** A head with 16 entries under way makes no further one for letters or for a tick. They go with the next.

**Test.** `TestFixedSeeds`: every member must catch up once the faults have stopped.
