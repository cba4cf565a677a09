# A busy node stopped collecting dead saves

Area: disk space. State: fixed.

**Seen:** with its cores full, a node's databases passed four times their live data in a minute.

**Cause:** the collector yielded after each look-up of a row by a rule of its own, which ignored its debt. The debt is known only after those look-ups. Nothing slowed the saves.

**Fix:** look-ups are paid for in the collection class, and heads take fewer saves while it is behind. [saves-ahead.md](../saves-ahead.md#collection-that-falls-behind) has the figures.

**Test:** `TestSavesFollowWhatCollectionFreesOnlyWhileItIsBehind`.
