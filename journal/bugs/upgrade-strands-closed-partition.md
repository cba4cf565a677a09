# In a rolling upgrade no command could finish a partition's restore

Area: upgrades. State: fixed.

**Found by** a model tester, in [the new lock](../partition-lock.md). No release had it.

**How it showed.** A new head refused the old command midway, and the new command needs level 2. The partition stayed closed until the upgrade had ended.

**Cause.** Heads refused the old steps at every level.

**Fix.** At level 1 they take them as 0.6.0 does.

**Cost.** Until `catena upgrade`, the old command has its old faults.

**Test.** `TestALockOfLevel1CanBeEndedAtEitherLevel`.
