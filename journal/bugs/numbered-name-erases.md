# A safety copy made a start delete the database

Area: recovery. State: fixed.

**Found by** a model tester of data folders.

**How it showed.** Each node's `shards/0` got a copy of its database, named by the date. The next start deleted the copy and the database, and 0 of 41 keys were left.

**Cause.** Any name that parsed as a number counted as a database, the highest won, and all else was deleted before anything was opened. An audit found the same trust elsewhere: everything in `spare/` and `backing/` was freed, everything in `reserve/` was counted, and `shards/20270108` was opened as a shard. The log, members' folders, backups and `up` already used only exact names.

**Fix.** Package `owned` matches names whole, and listing and removal go through it. A database is removed file by file, and its folder only if that leaves it empty. A copy that is named like a database cannot be told by its name, so of two databases one is deleted only if an interrupted install explains them. Erasing used to put an empty database above the real one, which no look can tell from a slip, and is now one rename.

A mark in the replaced database would be more exact than the look, but earlier releases leave none, and a full disk may have no room for it. So a copy that has the very next number, and all the entries, still replaces its original. That loses nothing.

The audit missed Pebble, which lists the folder too. It took `marker.format-version.000008.021~` for its marker, and the database was marked as damaged for good. It is now shown only its own names.

**Tests.** store/tidy_test.go, the two foreign_test.go, and `TestAFolderWithAHighNumberIsNoShard`.
