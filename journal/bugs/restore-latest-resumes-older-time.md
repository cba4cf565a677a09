# A restore to the latest time opened at an older one

Area: backups and archives. State: fixed.

**Found by** a model tester, in release 0.6.0.

**How it showed.** After an interrupted `restore --at`, a plain `restore` finished that one, and exited with 0 without the later payments.

**Cause.** The shards kept the time, and not whether anyone had asked for it.

**Fix.** The restore's name says so. A command for another time is refused, and names the `--at` that carries on.

**Cost.** A restore that 0.6.0 began needs that `--at`, even if it had none.

**Test.** `TestAnInterruptedRestoreKeepsItsBackupAndItsAim`.
