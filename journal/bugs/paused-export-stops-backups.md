# A backup or an export that paused stopped all others

Area: backups and archives. State: fixed.

**Found by** two model testers of the operator's tools, in the fix that put backups into the ledger.

**How it showed.** On nodes of 256 MiB with values of 4 MiB, one `catena export | less` kept every backup at "copied 2 of 3 shards" for up to ten minutes. So did a backup that hung, and one with a low `--rate` delayed others.

**Cause.** A scan kept its memory, and with it the account's overdraft, while it waited for its reader.

**A failed attempt.** Exports were first sent under the ledger's watchdog. That left hung backups as they were, and it ended exports that were read slowly but steadily, since a socket shows progress only when much of its buffer has drained.

**Fix.** The command asks for each block when it is ready to read all of it. A scan that has waited for a second in all closes its database, gives up its slot and its memory, and goes on from its last block at the next request. Only a command that stops in the middle of a block meets the watchdog. Cost: a round trip for each block, and a slow command's blocks are read twice.

**Test.** `TestACommandThatPausesKeepsNoOtherWaitingAndMissesNothing`. Its first form, with one paused export, failed before either fix.
