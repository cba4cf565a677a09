# A lost list of databases condemned a stand-in

Area: storage. State: fixed.

**Found by** the model tester of disks.

**How it showed.** A stand-in restarted without `shards/databases-1` and was called damaged. With f other disks harmed, the shard opened without 50 acknowledged writes that its log had.

**Cause.** Without the list, every shard in the log counted as having had a database. The same mistake, a verdict without proof, was in checkpoints: any error in a temporary copy, such as its removal, was blamed on the live database.

**Fix.** Without the list the log judges: a database is missed only if the log has let go of entries, or has none to say where the history ends. After a checkpoint's error the database's own manifest and tables are read, and only their damage condemns it. That costs one read of the database after such an error. A checksum can now fail on a sound database, if a merge has meanwhile dropped a damaged table of dead rows; the next one passes.

I first meant to confirm damage through a second checkpoint. Whatever removed the first can remove a part of the second, and that looks like a missing live table.

**Test.** `TestTheLossOfTheCatalogCostsAStandInNothing`, `TestWithoutACatalogADatabaseThatIsGoneLosesNoWriteUnnoticed`, `TestHarmToACheckpointCondemnsNoDatabase`, `TestACheckpointThatIsRemovedWhileItIsMadeCondemnsNoDatabase` and `TestACheckpointFindsTheDamageOfItsDatabase`.
