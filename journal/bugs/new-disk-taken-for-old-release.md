# A new disk is refused as a folder of an old release

Area: upgrades. State: fixed.

**Found by** a model tester. Release 0.6.0 has it too.

**How it showed.** A node started on an empty disk, and later came back on that folder as it was just after its first map. The service refused it for good, as a folder of release 0.4.0 or earlier, and after a restart of all nodes its shards waited for it.

**Cause.** Such a folder is known by having a cluster's ID and no removals. A node stored the ID at once, and the removals up to half a second later.

**Fix.** The write that stores the ID also stores an empty list of removals, with a version below every map's. The field is not new, so this costs nothing and needs no level. A folder that 0.6.0 has left in that state must still be emptied.

**Test.** `TestAFolderThatHasJustJoinedDoesNotLookLikeOneOfAnOldRelease`.
