# An export that nobody read outlived SIGTERM

Area: backups and archives. State: fixed.

**Found by** the model tester of the operator's tools.

**How it showed.** Ten seconds after SIGTERM the command still ran. The heads kept the checkpoints of the shards that it had not begun, in another run for over 11 minutes.

**Cause.** The signal only ends a context, which a write to a full pipe does not watch. `scan` and every message had the same mistake, and so had `import` on a silent pipe. And a head's limit of 10 minutes began only with its own scan.

**Fix.** Every write to the console gives up a second after the signal, and reads at once, by one function. A command that has been stuck on a block for 10 minutes closes its whole cut. One that is itself stopped has [its own fix](stopped-backup-keeps-checkpoints.md).

**Test.** `TestASignalEndsACommandThatWaitsForItsPipe` and `TestAScanThatNobodyReadsFreesTheOtherParts`, which both failed before the fix.
