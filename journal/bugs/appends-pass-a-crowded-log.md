# Two ways past a crowded log could end a node

Area: memory and overload. State: fixed.

**Found by** models that read [the fix for stalled disks](backlog-exits.md).

**How it showed.** Only in tests. No real node was brought to "more than 1 GiB is waiting for the disk" this way.

**Cause.** Operators' records, such as the steps of a restore, went to the log without a look at its backlog. And a look and its append were two steps, so about 45 cores could each see the same room and append 16 MiB.

**Fix.** Every operator's task at a head waits until the log has room, and is dropped if its caller has gone by then. A step reserves the most that it may append before it looks, out of what lies between a crowded log and its limit. Nothing that holds such a reservation waits for the disk.

**Cost.** A mutex twice for each step of a head and each message of a chain, which was not timed. At most 22 of a node's heads execute at one instant.

**Test.** `TestAnOperatorsRecordWaitsForACrowdedLog` and `TestEveryAppendIsReservedBeforeItsLookAtTheLog`.
