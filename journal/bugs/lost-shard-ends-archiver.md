# A shard that `accept-loss` had emptied ended the archiver

Area: backups and archives. State: fixed.

**Found by** a model tester. The command ended at each start with "an archive needs the change feed", so no shard was archived.

**Cause.** The shard had lost the feed's settings with its data, and looked like one whose operator had turned it off.

**Fix.** Turning it off raises the floors, so a head can tell the two apart. The command gives such a shard the others' settings, and goes on after a gap. If no shard has a feed left, it ends as before.

**Test.** `TestAnArchiveGoesOnAfterAShardWasEmptied`. It costs nothing.
