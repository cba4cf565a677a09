# A backlog of cold calls went to the disk again and again

Area: storage. State: fixed.

**Found by** the simulator's seeds 2010665, 2040334, 2045342 and 2073516, at a64b800a.

**How it showed.** Hundreds of writes still waited a minute after the faults, on a whole chain. One had been run 54 times. Some that held their guests' keys got `HELD` after 5 s, so it first looked like a deadlock between partitions.

**Cause.** What a call has read from the disk lapses at the next flush after the store hands the call back. The backlog took longer than that. So a call came to its turn with nothing, read again, and joined the end of the same backlog. That takes flushes that come faster than the backlog drains. The simulator flushes after each entry; no real node has been seen to do this.

**Fix.** A call that has had to read again goes first when it comes back. It only gets the turn that it could not use, so partitions still alternate. The other way, not built, was to keep the flushed changes in memory until the call has run. Then applying an entry could wait for a call that waits for that entry.

**Test.** `TestABacklogOfColdWritesOutlastsManyFlushes`. Its 400 writes made 2,130 trips, and now make 829. Of 200 seeds with those four's slow steps and quick flushes, 3 fail without the fix, and none with it.
