# An archive stood still after the clocks were ahead

Area: backups and archives. State: fixed with a limit.

**Found by** a model that read the code, and shown by a model tester with injected clocks, in release 0.6.0.

**How it showed.** Two members' clocks were two hours ahead for 5 s. A restore then exited with 0, and lacked all later writes.

**Cause.** A shard's time never goes back, so it stood still. A replay takes only records from before the time that all shards have reached.

**Fix.** Each wave tells the nodes the latest time that any shard has had, and their next entries pass it. To let each shard rise by itself would not do, since shards stop at different times. Three more things trusted that time: pruning deleted backups within `--keep`, the metric silenced its alert, and no full backup fell due. Each now also looks at a clock. An entry has the command's clock, and `--at` refuses a time that was leapt over.

**A leap that the command did not see.** If it was away, `--at` a time within the leap gave the state from before. Only the heads see such a leap, and only once the clocks are right again. From level 2 they log it, and the next entry has it. Nothing tells when it began, so all times from the command's last wave to the leap's end are refused. `TestALeapThatTheArchiverDidNotSeeIsRefusedToo` shows it.

**What is left.** A leap of under a minute is not noticed. Until the clocks have passed one, commits on different shards are ordered only from wave to wave.

**Cost.** A leap spreads to every shard of an archived cluster, as it did before through commits over several partitions.

**Test.** `TestAnArchiveGoesOnAfterTheClocksWereAhead`.
