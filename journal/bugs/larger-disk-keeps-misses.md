# A drain waited although its disk had been enlarged

Area: disk space. State: fixed.

**Found by** the simulator's seed 50069187, in a range that had not been run before.

**How it showed.** A drain said "no other node has room … add space or a node". It went on saying so after a spare's disk had grown fivefold, for the 10 minutes that a miss is remembered.

**Cause.** The shard had twice had to leave that spare for want of room. Such misses rule a node out until the estimate leaves more room than the one that missed. The last of those had been made while the disk seemed nearly empty, so no real disk could beat it.

**Fix.** A miss records the disk's size, and counts only while the disk is no larger.

**Test.** `TestWrongEstimatesEnd`, "a larger disk is not judged by the misses of the old one". The seed passes too.
