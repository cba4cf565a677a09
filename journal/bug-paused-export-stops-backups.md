# An export that nobody read stopped all backups

**Found by** the model tester of the operator's tools, in the fix that put backups into the ledger.

**How it showed.** On nodes of 256 MiB with values of 4 MiB, one `catena export | less` kept every backup at "copied 2 of 3 shards" for up to ten minutes.

**Cause.** The export's scan kept the account's overdraft while it waited for its reader.

**Fix.** An export's blocks are sent under the ledger's watchdog, which ends it after 10 s without progress if others lack memory. The command names that cause. Ending the overdraft instead would have left the memory without a bound. Backups get no watchdog, since one with a low `--rate` would end its own scans; one that is stopped by a signal can still hold others up for ten minutes.

**Test.** `TestAnExportThatNobodyReadsKeepsNoBackupWaiting`, which failed before the fix.
