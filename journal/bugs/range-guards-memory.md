# One commit with many range guards took a head to many times its budget

Area: memory and overload. State: fixed.

**Found by** the model tester of transactions.

**How it showed.** A commit of 340 kB took a head of 128 MiB to 1,053 MiB.

**Cause.** Before each trip to the disk the call copied the bounds of every later range, and never freed the copies.

**Fix.** After its first trip a call points into its own copy of the request, and once a trip has left wishes out it makes only 16. The same reading showed that remembered guards, up to 4 MB a shard, were in no account. They now count as the shard's cache, and are evicted with it.

**Test.** `TestManyRangeGuardsTakeNoMemoryForEachTrip` and `TestRememberedGuardsCountAgainstTheBudget`.
