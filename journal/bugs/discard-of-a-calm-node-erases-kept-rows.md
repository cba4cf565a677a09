# The discard of a node with no alarm erases a shard's kept rows

Area: recovery. State: fixed.

**Found by** a model tester of the rows that a shard keeps of a range that it gives up.

**How it showed.** The status named one member for those rows. `catena discard` of another member, with no `--shard`, exited with 0, and all replicas erased them.

**Cause.** The command took any member of the shard for the one that the alarm names.

**Fix.** Without `--shard` it takes only the member that the status names.

**Test.** `TestForfeitedRowsHaveAnAlarmUntilTheyAreDiscarded`.
