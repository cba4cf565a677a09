# A read error that had passed marked a joiner's database as damaged

Area: storage. State: fixed.

**Found by** a model tester of storage, once: "ends at entry 4974, but it had reached entry 5856". Other copies covered it.

**Cause.** Before an unreadable entry was logged again, a record of loss dropped the old one, since a start kept the first of two. That record raises the shard's reach. A joiner's log begins past its database, so the next start wanted the entries between from the database.

**Fix.** No record of loss is written, and a start takes the later of two records.

**Not chosen.** A record that drops the entry without raising the reach. A crash between it and the new entry would lose that without a trace.

**Cost.** Release 0.8.0 would take the first record again, if a node went back right after such an error.

**Test.** `TestLoggingAnUnreadableEntryAgainAsksNothingOfTheDatabase`.
