# Backups and restores were outside the ledger

Area: memory and overload. State: fixed.

**Found by** the model tester of backups.

**How it showed.** With `--parallel 96`, nodes of 128 MiB reached 172 MiB.

**Cause.** Up to 64 scans each held an open database and several copies of a value, and a head held eight steps of a restore, none of them reserved.

**Fix.** A scan reserves room for the greatest value before each block, on the account `backups`, and keeps only what it uses while the block is sent. Holding the greatest amount throughout would have let one slow reader stop all other backups of a small node. A step of a restore reserves four times its size as a large write.

**Test.** `TestABackupAndARestoreReserveTheirMemory`.

The script then gave 115 and 117 MiB on a calm machine, but more on a crowded one. That had [other causes](followers-pass-memory.md).
