# Saves failed on disks that kept stalling

Area: storage. State: fixed.

**Found by** the timed runs of 0.6.0. The model tester of stalls repeated it, and showed that the same program failed none at level 0.

**How it showed.** With stalls of 100 ms at 70,000 trades/s, 295 to 1,212 saves failed in 12 s. Release 0.5.0 failed none.

**Cause.** A save was [sent ahead](../saves-ahead.md), so it waited for every member's disk twice. A client has 2 MiB under way for each shard, so twice the wait is half the rate. The head also let only three batches wait at a time.

**What failed.** My first guess was the three batches alone. With that bound lifted, 5, 34 and 1,294 saves still failed. Sending ahead only the saves that had not waited yet left 0 and 458. The machine was crowded, and in one of two runs level 0 failed calls too.

**Fix.** No head sends saves ahead, and the log writes no value ahead. Logs and tables with such values are still read. A member still takes the parcels of a head of 0.6.0, since without a receipt each save would wait for 100 ms during an upgrade. That part, `parcels_level1.go`, can go once 0.6.0 is no longer the release before.

**Cost.** What it had gained: on a disk, about a tenth of the trades' p99 in steady traffic, and a third in waves of saves. In memory it had gained nothing.

**Tests.** `TestASaveRunsWithoutWaitingForTheOtherMembers` fails without it. `TestMembersTakeASaveThatAnOlderHeadSendsAhead` covers the upgrade. The tests of bare blocks and of the log now read files that 0.6.0 wrote.
