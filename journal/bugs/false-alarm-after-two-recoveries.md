# A returning node raises a false alarm after two recoveries

Area: recovery. State: fixed.

**Found by** the simulator, with seed 34000261, one of the 3,000 from 34000001.

**How it shows.** The shard has the rifts after 2.154 and 36818.155. A node returns with entries up to 2.156, and keeps them under an alarm, which the simulator judges to be false.

**Cause.** After a restart of the whole service, the shard stepped aside from epoch 2 to 36818, which never opened. A later recovery ended at that epoch's opening entry, which by then lay in a rift. It took that for a return to a history that was given up, and made the rifts anew from the table. Those cover the end of epoch 2, although a running member had proven that nothing there had committed.

**Fix.** `follow` keeps that proof for rifts that come from a table too. It costs nothing.

**Tests.** `TestTwoRecoveriesInARowRaiseNoFalseAlarm` has the seed, and `TestAnEndingInAnUnopenedEpochDoubtsEarlierWritesOnlyWithoutARunningMember` the rule.
