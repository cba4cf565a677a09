# `half-applied` missed split commits whose name was used twice

Area: several partitions. State: fixed.

**Found by** a model tester.

**How it showed.** Two uses of a name that were split in opposite ways cancelled out. A whole use just before `--since` hid a later, split one.

**Cause.** The command counted parts by name.

**Fix.** A home commits after the call has arrived, and before any guest applies its part. Parts belong to one commit only if their times allow that. The second bound follows from the messages, and the first allows 3 s for clocks.

**Cost.** `Transaction` has the new field `Waited`, which `EachPart` sets. The command keeps the suspects' parts in memory, without their changes.

**Test.** `TestEachUseOfANameNeedsItsOwnParts`.
