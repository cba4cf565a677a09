# `import --overwrite` deleted a live key

Area: backups and archives. State: fixed.

**Found by** the model tester of defaults.

**How it showed.** A rented sword was exported, and then made permanent. An import after the old deadline said that it had imported the key, and the key was gone.

**Cause.** The line replaced the value and brought its past deadline along.

**Fix.** A line that has expired replaces nothing, and is no clash either. The command says how many keys it left, and does not count them as imported. Such a line is still stored where its key is missing, under a guard. Skipping it would have let a wrong clock on the operator's machine drop keys that still live.

**Cost.** None.

**Test.** `TestAnExpiredLineReplacesNoValue`.
