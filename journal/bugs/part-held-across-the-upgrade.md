# A part that is held across the upgrade has no trace (open)

**Found by** the simulator, in seven seeds of commit d656e1be, such as 41032366 and 41134861.

**How it showed.** In all seven a guest held its part of a named commit at level 1, and settled it at level 2. The home lost the outcome, and a retry paid the guest again.

**Cause.** A hold of level 1 has no room for when its call began and its ID ends, so its settlement leaves no trace.

**Weighed, and not built.** A trace without those times would stay for good, and only a mark lifts one. An ID that ended at level 1 has no mark, so its name would be barred for good.

**Test.** `TestAPartThatIsHeldAcrossTheUpgradeIsPaidOnceAfterALoss`, marked as expected to fail. The model still fails such seeds.
