# A return to a lost history raised an alarm for writes from long before

Area: recovery. State: fixed.

**Found by** the simulator, at seed 3016, once [its check of alarms](../review-simulator-checks.md) was as strict as it can be.

**How it showed.** A second recovery went back to the entries that the first had left out. A node then got an alarm for a write that an ordinary recovery had dropped epochs earlier, and that had never committed.

**Cause.** The rifts of a history that was given up are forgotten, so all were guessed anew from its table, where every seal looks like one.

**Fix.** Only those after the fork are guessed. The earlier ones are the present history's, and known.

Seed 45525 showed the same waste of knowledge. A salvage that ended at an opening entry doubted the writes which that epoch had dropped, although the service remembered that it had opened. It now looks that up.

**Test.** `TestAReturnToALostHistoryDoubtsNothingFromBeforeTheFork` and `TestTheOpeningOfAnEpochThatIsKnownToHaveOpenedOverrulesEarlierWrites`.
