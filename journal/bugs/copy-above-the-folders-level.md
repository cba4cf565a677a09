# An older program could fetch a copy of a new level

Area: upgrades. State: fixed.

**What was wrong.** A joiner is cut off, its chain goes on without it, and the cluster is upgraded. When its link returns it still takes itself for a joiner, and its source sent it entries or a snapshot that its program cannot read. No chain counted on that copy, but it could take the place of a sound one.

**How it showed.** It was a known gap, which one of some 100,000 seeds then reached.

**The fix.** A receiver names its folder's level, and the source refuses data above that. Comparing the two folders' levels would have been shorter, but would stop repairs with data of the old level while only some folders have the pin. `TestNothingIsCopiedIntoAFolderOfALowerLevel` tests the real server. The simulator's copies are a model, which now has the same rule.
