# A cluster of level 1 took marks that it does not heed

Area: upgrades. State: fixed.

**Found by** a model tester.

**How it showed.** After a restore from a cluster of level 2, a retry that had been too old paid twice.

**Cause.** No row counted as level 2.

**Fix.** One function says what a row needs. The manifest, an archive's entry and the head that loads them go by it. The command of 0.6.0 does not read an entry's level, so on nodes of 0.6.0 it still replays such an archive.

**Test.** `TestLevel1TakesNoRowThatItWouldNotHeed`.

**Cost.** A standby must be upgraded before its primary.
