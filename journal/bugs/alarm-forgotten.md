# A kept copy was erased after one more fault

Area: recovery. State: fixed.

**Found by** the model tester of forced recoveries.

**How it showed.** A flipped bit, or one boot on an empty volume, ended an alarm, and the only copy of acknowledged writes was dropped. If they were still in the log, there was no alarm at all.

**Cause.** An alarm ended when the folder stopped listing its run, and only forced recoveries had copies checked.

**Fix.** Every recovery that no running member vouches for leaves a rift, from its end to the next epoch. Each older copy is looked at before it joins or is dropped. An alarm ends only with `discard`, `destroyed`, or a recovery that takes the writes in. So a node whose disk was replaced under an alarm now needs a `discard`.

I first took the history's last position for the start of a rift. The simulator refuted that in one seed of 90,000: an epoch that never opened had dropped an entry, and a later one had committed it. Beginning the rift before that opening gave false alarms once the opening had committed. Each such opening now has a rift of its own before it.

**Test.** `TestACopyIsLookedAtAfterAnyRecoveryFromFolders` and `TestTheOpeningOfAnEpochThatMayNotHaveOpenedHidesNoWrite`. The simulator now also loses writes with no command and no trace, and demands that every node keeps them.
