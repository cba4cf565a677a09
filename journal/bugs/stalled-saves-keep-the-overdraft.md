# A few stalled saves held up sound shards' calls

Area: the gateway. State: open.

**Found by** the model tester of the clients.

**How it showed.** On nodes of 512 MiB, sound shards' calls waited 9 s behind (1) four saves of 400 kB to each of 13 stalled partitions on a stream, (2) three of 4 MiB to one on a stream, or (3) four single ones of 4 MiB. One call was refused only after 28 s, not 10.

**Cause.** A line admitted four calls of any size, so stalled calls came to hold the one overdraft of `gateway_large`. Its stream was then not read, and other large calls waited. Each piece of a body had its own 10 s to wait for memory.

**First fix, since removed.** A commit that overdrew polled until an earlier call of its line was answered, and was refused after 2 s. That left the overdraft to any commit whose line was empty. No rule at the entrance can do better, since nothing tells a stalled shard from a sound one before a call has reached it. The waits of one message share 10 s since then.

**Fix.** One bound now serves both for admitting calls and for keeping them. A call that is beyond its line's bound, or overdraws, gives way once its shard has answered none for 2 s *and* that memory has run out. Its place in the line is its context, which the client asks anyway, so there is no timer and no list of calls. The client ends it, and so it is unknown if an attempt may have arrived. For 2 s afterwards the line takes no such call, or each in a queue would have 2 s to itself. A stream reads on behind a stalled overdraft, and finds room for each message apart from it.

On real nodes of 256 MiB, twelve saves of 4 MiB went to six stalled partitions. A save to a sound shard was refused after 10 s before, and is applied after 3.4 s now.

**Cost.** A shard that needs over 2 s for every answer looks stalled. While a node's memory has run out, its large writes through that node end as unknown, and need a resolve. Each stalled shard with no earlier call can keep the overdraft for 2 s in turn, so over four such saves in a row can still get a sound one refused as retryable.

**Not built.**

- Dropping a sent call's bytes and waiting on for its answer. That spares the slow shard, but frees no connection, so calls would have to be ended too.
- Charging a waiting call once and not four times. It moves the limit, and a few stalled shards reach it again.
- Refusing large commits to idle lines. That refuses sound shards' calls.

**Test.** `TestAShardsFirstStalledSaveHoldsUpNoStream` and the four in `giveway_test.go` fail without the fix. `TestStalledSavesLeaveTheOverdraftToOthers` asked that the fourth save is retryable, since the first fix never sent it. It is sent now, so the test asks for unknown, and also that the other three go on waiting.

**Caused by giving way:** [saves on a slow link](slow-link-saves-give-way.md).

**Second fix.** Each line had a bound and four first calls of its own, so hundreds of stalled shards could fill a small node. All calls that stand still are now one holder. `TestManyStalledShardsTogetherLeaveMemoryToOthers` failed before that.

**Open.** Each newly stalled shard keeps the overdraft for 2 s in turn. I let one shard's giving way close the overdraft to all lines for 2 s. The sound shard's save was then refused at once, and not after 10 s. A waiting body has not been read, so its shard is not known, and a shorter patience would end calls in an ordinary failover. `TestNewlyStalledShardsDoNotKeepTheOverdraftInTurn` is marked as a known bug.
