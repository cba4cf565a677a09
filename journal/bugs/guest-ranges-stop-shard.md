# Calls with many ranges in a guest stopped its shard

Area: several partitions. State: fixed.

**Found by** the model tester of guards and stress.

**How it showed.** 1,000 reads that each counted 1,000 prefixes in one guest kept all other partitions of its shard out for up to 45 s.

**Cause.** A call with a range was compared with every hold and waiting call of its partition, use by use, and none of that counted towards the step's slice. Each tick did it again for all waiting calls.

**Fix.** Ranges, and calls with over 32 keys, are in interval trees, one for each partition and mode. That work counts towards the slice, also where holds end and waiting calls are woken. A tick looks only at the hold that a call stands behind. A hold's keys count towards its size, so a shard has about 60 of the largest kind at once. A hold with ranges now costs every member about a microsecond for each. The shard then stayed up, but answered only 166 of the reads, since in a crowd every call was ended after 0.2 s. Now only those beyond half the room are, and it answers 835.

**Test.** `TestTheFirstCallsOfACrowdHaveTheUsualTime`, `TestPartsWithManyRangesTakeAnEntryEach`, `TestAnIndexFindsExactlyTheClaimsThatClash`.
