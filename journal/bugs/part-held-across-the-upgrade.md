# A part that was held across the upgrade had no trace

Area: upgrades. State: fixed.

**Found by** the simulator, in seven seeds of commit d656e1be, such as 41032366 and 41134861, and in seed 2909 of 3db67af6.

**How it showed.** A guest held its part of a named commit at level 1, and settled it at level 2. The home lost the outcome, and a retry paid the guest again.

**Cause.** A hold of level 1 has no room for when its call began and its ID ends, so its settlement left no trace.

**Fix.** Such a hold counts as that of an undated call that began when it reached its home. Its trace has no end, and the name's mark lifts it.

**Cost.** An ID that ended at level 1 has no mark. If a guest still held its part at the upgrade, the name is too old with that guest until it is resolved and forgotten. That refusal is safe, and the second payment was not.

**Test.** `TestAPartThatIsHeldAcrossTheUpgradeIsPaidOnceAfterALoss`.
