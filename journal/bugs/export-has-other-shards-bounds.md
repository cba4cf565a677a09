# A partition's export had the bounds of another shard

Area: backups and archives. State: fixed.

**Seen:** by a model tester. A partition was exported while other partitions' commits credited it. After the import, the retry of an expiring ID that the source had forgotten paid again.

**Cause:** a partition with a hold needs a cut of all shards. The lines for the edge, the earliest call and the loss were written for the first shard of the cut, and not again.

**Fix:** only the partition's own shard is exported. The others give their decisions, and nothing else.

**Test:** `TestAPartitionsExportHasTheBoundsOfItsOwnShardInACutOfAll`.

**Cost:** none.
