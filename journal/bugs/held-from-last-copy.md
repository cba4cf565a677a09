# A node was held out of a chain on its last copy

Area: failover and repair. State: fixed.

**Found by** the model tester of the chains.

**How it showed.** After repeated cuts of one link and then a crash, a shard waited 27 s with two healthy nodes that reached each other.

**Cause.** A back-off after a cut counted as a cut that still stood, and so also bound an urgent chain.

**Fix.** A check says whether the cut stands. The back-off binds only a chain that has two full copies and takes writes without the node.

The tester's script waited for the back-off to grow under one lasting cut, which no longer happens. Its mended copy cuts the link each time that the node is back.

**Test.** `TestANodeThatIsHeldOutAfterCutsJoinsAChainOnItsLastCopy`.
