# One stalled shard held up all others on a stream

Area: the gateway. State: fixed.

**Found by** the model tester of overloads, and the model tester who checked clients' records.

**How it showed.** Trades on sound shards waited up to 10 s on a stream that also had calls for a stalled one.

**Cause.** The waiting calls took the stream's whole share of memory, so it was not read. Single calls and batches could fill the gateway's accounts in the same way.

**Fix.** The gateway counts what each shard's reads and writes hold. After half a second without an answer, they no longer count towards a stream's share, and further ones are refused once they hold more than they leave free. So a stream that floods a stalled shard now gets refusals, where it was held back.

Large calls that filled the account within that first half second kept it until their time-out. They now [give way](stalled-saves-keep-the-overdraft.md).

**Test.** `TestAStalledShardHoldsUpNoOtherOnAStream` and `TestAStalledShardLeavesMemoryForOtherRequests`.
