# After an export and an import, payments applied twice

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** A plain export had no IDs. With `--ids`, an attempt of a forgotten ID still ran again.

**Cause.** IDs were an option, and marks and the earliest call were always left out.

**Fix.** An export has the IDs unless `--no-ids` is given. Marks are lines like theirs, and each partition gets one for its shard's earliest call. From level 2 a mark's hash leaves the partition out, so it holds under another name. In an export of all partitions, one with no row at all gets no line.

**Test.** `TestNamedIDsEndAndMoveWithTheirRealm`, `TestTheEarliestCallAndTheMarksGoWhereverAPartitionGoes` and `TestNoAttemptOutlivesItsID`.

**Cost.** A reader of exports meets lines without a key. Importing IDs needs an admin, and marks level 2. At level 0 an export needs `--no-ids`.
