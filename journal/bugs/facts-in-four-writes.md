# A folder had some facts of a map without the others

Area: recovery. State: fixed.

**Found by** a run of CI, whose log was not kept.

**Cause.** A node stored the count of racks, the count of shards, the removals and the addresses in four writes. One that was killed between them gave a rebuilt service only the first.

**Fix.** They are one value, `cluster.Facts`, and take one write.

**Test.** `TestAllFactsOfAMapTakeOneWrite`.
