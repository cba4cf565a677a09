# A valid read over several partitions was refused as too large

Area: several partitions. State: fixed.

**Found by** the model tester of calls over several partitions.

**How it showed.** A get of 1.25 MiB beside scans of two other partitions was `INVALID` once their ranges had grown.

**Cause.** The scans got 7 MiB whatever the gets of other parts took, and the home refused the sum.

**Fix.** The home cuts the pages to the room that the gets leave, and gives each its own `next` and digest. It needs no further round. It may hold 16 MiB of replies for one call, where it held 8.

**Test.** `TestScansLeaveRoomForTheGetsOfOtherPartitions`.
