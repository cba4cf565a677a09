# Unreachable stand-ins were tried without end

Area: failover and repair. State: fixed.

**Found by** the model tester of the chains.

**How it showed.** With 2 of 24 nodes cut off from the rest, a shard took no call for two minutes, through 57 epochs that never opened.

**Cause.** The planner kept the two, and filled the chain with any node that was not held out at that moment.

**Fix.** Stand-ins are [checked first](short-chain-on-cut-side.md), three at a time from different racks, against every side. A side that is not filled up after two seconds gives way to one that is.

**Test.** `TestAChainGoesOnWithTheSideThatCanBeFilledUp`, with 24 nodes.
