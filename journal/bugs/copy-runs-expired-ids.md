# A partition's copy ran expired IDs again, in a longer window

Area: request IDs. State: fixed.

**Found by** a model tester. After `restore --partition P --as P` into a cluster with a longer `--id-window`, a retry that was too old in the source paid twice.

**Cause.** The copy had a stand-in for each ID that the source still knew, and nothing for those behind its edge.

**Fix.** One more stand-in covers all of the partition's IDs before the edge that a whole restore would take. Raising the shard's own edge would have cut the window of its other partitions.

Reading the same code showed three more faults:
- **A tombstone ended by the window that it was made under.** After a restore into a longer one, the undone ID answered as applied again. A tombstone now has its ID's time, and its end moves the edge, as a stand-in's does.
- **A copy replaced a guest's trace with an earlier one,** since its look at the present rows left traces out. It now sees them, and the later stays.
- **A copy failed on an ID that was over a minute ahead,** with its partition closed. Calls looked for stand-ins only below the shard's earliest call, which cannot be raised so far. The shard now has a bound of its own for them. A source whose edge itself is ahead is refused before the partition closes.

**Test.** `TestACopyIntoALongerWindowRunsNoIDThatHadExpired`, `TestAnUndoneIDDoesNotOutlastItsTombstoneInALongerWindow`, `TestACopyLeavesTheLaterTraceOfAGuest` and `TestAStandInBarsAnIDFromFarAhead`.

**Cost.** A field in the meta and in a move's release, at level 2. An ID from before the newest copied one reads two more rows. No call reads any for `forget-ids` alone, as it did before.
