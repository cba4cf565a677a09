# The new command could not restore into nodes of release 0.6.0

Area: upgrades. State: fixed.

**Found by** a model tester.

**How it showed.** "Malformed message", if `forget-ids` had ever run before the backup.

**Cause.** The first step had the earliest call, which those heads cannot read.

**Fix.** The command leaves it out while a node runs that release, and says so.

**Cost.** Such a restore has only the marks, as one by that release's own command does.

**Test.** None of the project's, since it needs the old program. The tester's script shows it.
