# A returning node raises a false alarm after two recoveries

**Found by** the simulator, with seed 34000261, one of the 3,000 from 34000001.

**How it shows.** The shard has the rifts after 2.154 and 36818.155. A node returns with entries up to 2.156, and keeps them under an alarm, which the simulator judges to be false.

**Open.** The cause has not been traced, and neither has whether it is new since 0.6.0.

**Test.** `TestTwoRecoveriesInARowRaiseNoFalseAlarm`, marked as a known bug.
