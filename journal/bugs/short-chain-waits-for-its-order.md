# A short chain behind a cut waited for a change of order

Area: failover and repair. State: fixed.

**Found by** the simulator, with seed 21144017 of release 0.6.0.

**How it showed.** A chain stayed a member short behind lasting cuts, although one member reached a side with enough nodes.

**Cause.** The copy to that side begins only if the chain has no other change due. This one was due another order, which is not worth an epoch while a home node is missing. Each waited for the other.

**Fix.** The order does not count there. The seed passes with that change to the release. It costs nothing.

**Test.** `TestAShortChainCrossesACutWhateverItsOrder`.
