# The survey for dead data saw few of the long keys

Area: disk space. State: fixed.

**Found by** a model that read the code.

**How it showed.** In a test, samples of a table with keys of 1,000 bytes reached 34 of its 2,000 rows. Dead rows elsewhere, and all at the table's start, would have kept their space.

**Cause.** With long keys only some of a table's indexes are listed in memory. `blockAt` searched only those.

**Fix.** It searches all of them.

**Test.** `TestSamplesReachAllOfATableWithLongKeys`.
