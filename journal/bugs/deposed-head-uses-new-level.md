# A deposed head could send an entry of a new level to an older program

Area: upgrades. State: fixed.

**Found by** a script in the simulator, before any release had levels. No seed had reached it.

**Cause.** A level is put in force once the members of all present chains know it. A head took the level from its node's folder, which any member's notice can raise. So a head that had missed the end of its chain could use the level in that chain, and a successor of the older program would log the entry.

**Fix.** A replica gets the level only from a map, and behind that map's configurations.

**Test.** `TestADeposedHeadSendsItsOldChainNothingOfANewLevel`.
