# A source that went down amid a copy blocked all other moves

Area: resharding. State: fixed.

**Found by** a model tester of the core.

**How it showed.** `isolate` moved nothing between sound shards, and named an unfinished copy from a dead one.

**Cause.** A plan waited until no shard was busy, and only its source ends a copy.

**Fix.** A plan passes over a copy whose source is silent. Moves to that copy's target still wait, and so does the command's end.

**Cost.** None.

**Test.** `TestOnlyACopyThatCanEndHoldsUpAPlan`.
