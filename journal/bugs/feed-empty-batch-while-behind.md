# An empty batch lacked a commit that had been acknowledged

Area: the change feed. State: fixed.

**Found by** a model tester, with no fault. A Go consumer behind a neighbour's 100 MB got 12 empty batches first. A TypeScript consumer that had been busy got seven, and only then its own write.

**Cause.** An empty batch needed a proof from each shard since the batch before. That could come from a page which was behind, or from a poll that had been answered before the call. TypeScript also handed over all that its stream had gathered.

**Fix.** Each call of `Next` begins the same proof as the opening does, from polls that are sent after it. TypeScript takes an empty batch only if the node began it after answering a ping that followed the caller's question.

My first fix opened a new stream for each empty batch. A model tester showed that quiet consumers then lost their places on a full node.

**Tests.** `TestAnEmptyBatchHasEveryEarlierCommit`, and "gives no empty batch that lacks an earlier commit" in TypeScript. Both fail without the fix.

**Cost.** A quiet TypeScript consumer gets an empty batch every few seconds, in place of each second.
