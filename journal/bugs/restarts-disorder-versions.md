# Restarts of a chain left the order of versions to chance

Area: recovery. State: fixed.

**Found by** the simulator (seed 2231886), as a fault of [the jumps of epochs](all-folders-rolled-back.md).

**How it showed.** Each restart of a whole chain skips about 2^43 versions, so 32 cross the gap between two eras. A forced recovery that lost them all went on below the lost versions. The first fix made each new era skip as many gaps as all epochs since the last rebuild. That left a loss which reaches back past a rebuild, and a restore, to chance after 16 restarts. It also used up a generation's 64 eras sooner with each recovery.

On real processes: a copy of the folders, 60 restarts, a rebuild, and `accept-loss` from the copy gave a version 2^47 below the last. They rise since the fix, also in clusters that releases 0.3.0 and 0.4.0 had rebuilt.

**Cause.** A head skipped for epochs only within an era. So how far a history had come depended on the way that it came, and no service could know that of a lost one.

**Fix.** A head's era and epoch now give it one place, and it skips the distance from the last head's place, whatever lies between. Epochs are counted from an origin in the configuration, since a rebuild begins them at random. A rebuild leaves out one generation for each generation's room that the epochs in the memos have taken. The count of gaps in each new era is deleted.

No backup can know what the old cluster did later. A restore now takes the same leap as a head that runs out of eras: 2^57 to 2^58, where it was 2^48 to 2^58. That passes 16,000 restarts, and beyond them it rests on 56 bits.

| Option | Why not |
|---|---|
| Versions skip for each configuration, and not for the jumps | The jump is all that keeps versions apart after a rollback of all folders |
| A smaller random jump of versions, such as 2^32 | It weakens that promise for a history of over 4,096 writes, and only moves the limit |
| The binding carries the count of epochs across rebuilds | Each forced recovery would still skip for all of them again |

**Cost.** A shard that an earlier release has rebuilt skips 2^44 versions once, at the upgrade. At first that was 2^48, which [caused a bug](upgrade-eats-version-gap.md). Two restores overlap with twice the chance.

**Test.** `TestVersionsKeepRisingAfterAnyNumberOfRestarts` takes up to 5,000 restarts and 30 forced recoveries through each of four rebuilds. It replaces `TestAnEraBeginsAboveTheVersionsOfAnyNumberOfJumps`, which had no rebuild. Also `TestALeapPassesThousandsOfRestartsAndRebuilds` and `TestVersionsGoOnFromAnIssuerThatWasStoredWithoutAnOrigin`.
