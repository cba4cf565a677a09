# A whole export lacked the earliest call of a partition without rows

Area: backups and archives. State: fixed.

**Found by** a model tester, with a script.

**How it showed.** A partition was cleared and its named IDs were erased. Over an hour later, the source refused a retry of one as `TOO_OLD`. A cluster that had imported a whole export applied it.

**Cause.** Once a remnant has gone, the shard's earliest call stands for it. An export had that time only in the lines of partitions that it could name.

**Fix.** A whole export has [a line for all shards](../bounds-for-every-shard.md#a-fourth-bound) with that time.

**Test.** `TestAWholeImportStopsTheOldCallsOfPartitionsWithoutRows`.
