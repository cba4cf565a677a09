# A dead path between two racks stalled every shard again and again

Area: failover and repair. State: fixed.

**Found by** the model tester of the chains.

**How it showed.** Writes were stalled for 60% of the time, with over 200 epochs in 50 s, for as long as the cut lasted.

**Cause.** An evicted node was let back in on trust. The evictions counted as an overload, in which no back-off grows.

**Fix.** While a cut stands, a node joins only after [a check](short-chain-on-cut-side.md) of its links, so a lasting cut is never tried again. A pair that is parted a second time keeps its back-off in an overload too.

The simulator's new lasting cuts found three more ways to be restless or stuck. A planned move reordered the chain before its joiner had passed the check, and back again when it failed. Two absent home nodes each ruled out the other's heir. And a new leader, knowing of no cut, tried every absent node once. The order now waits for the joiner, a member is always a fit heir, and an absence that is older than the leader is checked.

**Test.** `TestChainsComeToRestUnderACutBetweenTwoRacks`, the simulator's lasting cuts, and the scenario `lasting-cuts`.
