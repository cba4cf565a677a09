# A refill after a reshard closed its shard for good

Area: backups and archives. State: fixed.

**Found by** a model tester, from a model's review of the code.

**How it showed.** The restore failed each time with "the partition belongs to shard 2, not to shard 0", and `thaw --without-restore` was refused since it had begun.

**Cause.** The command routed rows by the map, and the emptied shard takes only its founding range.

**Fix.** It fills that range, opens the shard, and ends with an error that names the ranges which had moved there. Those have no owner, so they stay closed until `open-lost-ranges`.

**Since then** a refill [fills those ranges too](../refills-and-imports.md).

**Test.** `TestARefillFillsTheRangesThatHadMovedToTheLostShard`.
