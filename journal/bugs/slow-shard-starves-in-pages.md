# A slow shard was in no page of the feed

Area: the change feed. State: fixed.

**Found by** a model tester of the archive and the feed.

**How it showed.** One node's link took 150 ms each way. While other shards took writes, 30 of 40 commits were in none of 60 JSON pages.

**Cause.** A page that had any transaction waited only 100 ms for the other shards, and the next page asked anew.

**Fix.** A page with room waits 2 s, after which the gateway counts a shard as silent for other calls too. While quicker shards fill every page, a slow one still waits for their backlog to end.

**Cost.** While a shard is down, a page that is not full takes 2 s. Full pages and streams are as quick as before.

**Test.** `TestAPageWaitsForAShardThatIsOnlySlow`.
