# A test of surveys raced with the database's own

Area: tests. State: fixed.

**Found by** the full CI.

**How it showed.** `TestASurveyLeavesAloneWhatIsNotWorthACompaction` failed with "the tables were compacted although the writes go on", and then in 2 of 458 runs on crowded cores.

**Cause.** The first guess, a merge of Pebble's own, was wrong: the test's survey had ordered it. A database's first survey comes at a random moment of its first 15 s, and takes the count of the bytes written since the last. When it fell between the test's write and the test's survey, that one saw an idle database. A node has one surveyor for each database.

**Fix.** The four tests that make surveys themselves open their database without the regular ones. Their checks are as they were.

**Test.** The same test.
