# A return to an earlier history raised a false alarm

Area: recovery. State: fixed.

**Found by** the simulator (seed 50375401).

**How it showed.** A recovery went on from the opening entry of an epoch that the last one had left out. A node that had passed its check many times then got an alarm for writes that a running member had overruled long before. Nothing was lost.

**Cause.** Such a return keeps the rifts up to the first opening that lies in one, and works out the rest from the table, which is more cautious. After 32 recoveries the oldest rifts are one vague rift, and that covers openings of the present history too. So the histories seemed to part at their very start.

**Fix.** A vague rift does not show where they part.

**Test.** `TestAReturnToAHistoryKeepsWhatIsKnownAfterAVagueRift` failed before. The seed passes on the code that it failed on, with only this change and that of [the old memo](old-memo-disowns-copy.md).
