# Stalled shards kept healthy ones frozen

Area: commands and monitoring. State: fixed.

**Found by** the model tester of backups.

**How it showed.** With no membership service and one dead node, 95 of 241 partitions on healthy chains stayed frozen after two `thaw` commands.

**Cause.** A node had eight places for steps, shared by all its shards, and a step on a stalled chain keeps its place until that chain moves.

**Fix.** The places are each shard's own, and large steps reserve their memory in the ledger. The command now goes round all shards that are not done, where before the first to run out of time cancelled the others' retries. Giving a place back when the command leaves was rejected, since the entry stays in memory.

**Test.** `TestStalledShardsKeepNoOtherOfTheirHeadFrozen`.
