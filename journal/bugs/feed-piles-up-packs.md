# With the feed on, small packs were never merged

Area: memory and overload. State: fixed.

**Found by** a model tester of storage.

**How it showed.** A node of 128 MiB with 100 replicas and `feed --keep 4h` reached 148 MiB at 18 times its memory in data, with 26,000 tables.

**Cause.** The census leaves out the packs above the feed's floor, and only it merged small ones.

**Fix.** Those packs are joined by their sizes alone, until the node has about as many as its memory allows. No pack is rewritten unless that doubles it. At 31 times its memory the node had 7,853 tables and a peak of 131 MiB, and neither rose.

**What failed.** The first version joined four packs at a time, and reserved 8 MiB for each join. A small node then made one at a time, and had 19,000 tables at 20 times its memory.

**Cost.** A kept value in a small pack is copied about three times.

**Tests.** `TestSmallPacksThatTheFeedKeepsAreJoinedAndLoseNoValue` and `TestFilesAndBytesLevelOffOverMonths`.
