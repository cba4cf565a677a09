# A simulated node logs an entry above its folder's level

Area: tests. State: fixed.

**Found by** the simulator, with seed 41126045.

**How it showed.** Level 2 was pinned before the first placement, just as a node of level 1 registered. That node got a place, and logged an entry of level 1 in a folder of level 0.

**Cause.** The model was wrong. Its node stored no level at all if the pin was above its program's. The real agent, also that of 0.6.0, stores the highest level that it knows.

**Fix.** The model does as the agent does. The check is unchanged, and so is the product.

**Test.** `TestANodeThatMissesAPinBeforeThePlacementStoresTheLevelThatItKnows`.
