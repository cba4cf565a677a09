# A test of stalled batches overloaded its gateway

Area: tests. State: fixed.

**Found by** the full CI, under the race detector.

**How it showed.** `TestAStalledShardLeavesMemoryForOtherRequests/batches` got "the node has no room", in about 4 of 10 runs on a crowded machine.

**Cause.** The test is to send each batch once the one before it waits. It took the first reserved byte for that, so a slow gateway was still reading many batches at once, and refused the next as an overload. That a burst can fill the memory before a stall shows is a known issue with tests of its own.

**Fix.** The test sends the next batch once the stalled shard has the last one's call. A model reviewer found that this alone was weaker: with `join` never refusing, a later batch met the same refusal at the overdraft. So the test now also bounds how many batches wait. The case of large calls failed in the same way, more rarely, and now waits in the same way.

**Test.** The same test.
