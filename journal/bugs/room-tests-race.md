# Tests of small disks raced with their nodes

Area: tests. State: fixed.

## A grace period that ended too soon

**Found by** the author of `TestARepairFromTheLogsLeavesTheReserveAlone`, once, on overloaded cores. The message was lost, so this cause is likely but not proven.

**Cause.** The shard must not fit beside 30 MiB that the new node logs as a stand-in. Its grace period was 5 s. With slow writes that ended first, the copy fitted, and the test waited in vain for its refusal. A pause of 3 s before each write made it fail so, and with 0.7 s the copy was made too. The node was right.

**Fix.** The test ends the grace period itself after those writes, by declaring the missing node destroyed. Its checks, sizes and limits are unchanged.

**Test.** It passes with the pauses of 3 s. With the check taken out of `fitsFromLog`, it failed three times of three on the used-up reserve.

## A disk that did not stay full

**Found by** a run of CI on a crowded machine.

**How it showed.** `TestStatusNamesWhatHoldsSpace` left a node 10 MiB, and waited in vain for status to list what fills that disk. The node had room for 43 MiB by then.

**Cause.** The test measured the folder once. That shrank afterwards: the test had just cleared 20 MiB of saves.

**Fix.** The test fills the disks again for as long as it waits, and so does `TestADiskAtItsLimitHoldsNoDeletesForASpareThatDoesNotExist`. `TestADamagedCopyMakesWayOnAnExhaustedDisk` no longer fails if the node has itself used a piece that the test removes. Neither of those two was seen to fail.
