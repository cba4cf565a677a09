# Pages of the feed left some shards out

Area: the change feed. State: fixed.

**Found by** a model tester. A paged snapshot ended as `TOO_OLD`, and beside a stalled chain, pages lacked 16 of 44 sound partitions.

**Cause.** Each page has a new consumer, which began with the same shards and the quickest nodes. A node's answer waited 500 ms for a stalled shard, and the page only 100.

**Fix.** An answer is shared among the places that have news, and the next poll begins where it had no room. A consumer begins at a random place, waits up to 250 ms for all nodes' first answers, and takes them in a random order. A shard that is 50 ms behind the others in confirming gets a poll of its own. A turn in the cursor would be exact, but 0.6.0 could not read it.

**Test.** `TestEveryShardGetsItsTurnInPages`.

**Cost.** While a node hangs, each page takes 250 ms more.
