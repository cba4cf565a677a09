# `verify` never ended

Area: commands and monitoring. State: fixed.

**Found by** the model tester of backups.

**How it showed.** With a paused head, or with a dead member and no membership service, the command ran for ever.

**Cause.** The call to the head had no deadline, since a comparison may take an hour. The head polled for the sum of an entry that could not commit.

**Fix.** While it waits, the command asks the head for a sign of life each second, with `--timeout`. The head waits at most 10 s for the entry to commit. The command gives up on a chain that fails twice and does not change within `--timeout`.

**Test.** `TestVerifyEndsWhateverHangs`.
