# Editing an ID could stop a head as the level rose

Area: upgrades. State: fixed.

**Found by** a model reviewer, by reading.

**How it showed.** Only in a unit test, as a panic.

**Cause.** The call was checked against the level of the folder, and the entry was written at that of the replica, which rises later.

**Fix.** The edit is retryable until the replica has the level.

**Test.** `TestAnIDIsNotEditedBeforeTheReplicaHasTheLevel`.

**Cost.** None.
