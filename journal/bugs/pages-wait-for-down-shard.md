# Each page of the feed waited 2 s for a shard that was down

Area: the change feed. State: fixed.

**Found by** a model tester of [the fix for slow shards](feed-pages-starve-shards.md). A consumer with a time-out of 2 s got nothing from the sound shards. A page also gave no reason why it had not caught up.

**Cause.** The gateway ended a page by a timer alone, and could not tell a slow shard from a dead one.

**Fix.** The consumer ends the page. It does not wait for a shard whose poll has failed or whose chain the map shows as down, and the page's `message` names the shard that it lacks.

A page that has transactions cannot also be an error, so a shard that is silent for 2 s is still passed over. Keeping a consumer from page to page would serve it, but only at one node, and would hold memory for callers who never return.

**Tests.** `TestAPageNamesTheShardThatItLacks` fails without the fix. `TestAPageWaitsOnlyForShardsThatMayStillAnswer` has the rule. The tester's page now takes 20 ms.

**Cost.** None.
