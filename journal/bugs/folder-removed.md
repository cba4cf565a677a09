# A node acknowledged writes into a folder that was gone

Area: storage. State: fixed.

**Found by** a model tester.

**How it showed.** Each node's folder was removed in turn while it ran. `verify` and `wait` said that all was well, and after a restart nothing was left.

**Cause.** Writes and syncs of an open file succeed after its name is gone, and nothing looked.

**Fix.** After each sync, and before its tickets count, the log checks that the segment's name still leads to its inode. An idle log checks every 250 ms. If not, the node stops. That is one `stat` for each round, about 2 µs. A node also stops if only the segment in use is removed, and is mended at its next start.

**Test.** `TestALogWhoseFolderIsGoneConfirmsNothingAndStops`.
