# `catena upgrade` ended before the shards were at the new level

Area: upgrades. State: fixed.

**Found by** `TestLevel1TakesNothingThatHasLeftLevel2`, in one run of ten [with the map delayed](../tests-that-fail-now-and-then.md).

**How it showed.** A backup that was taken after the upgrade, and after a write, was of level 1.

**Cause.** The command waits until every node tells of the level. A node told of it once its folder had it, which a member's notice brings at once. Its replicas get it only with the map, which may wait in a queue.

**Fix.** A heartbeat names a level as in force only once the replicas have been given such a map. The command takes that much longer. No format changes.

**Test.** `TestANodeTellsOfALevelInForceOnlyOnceItsReplicasHaveIt`.
