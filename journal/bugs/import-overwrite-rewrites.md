# `import --overwrite` gave equal keys new versions

Area: backups and archives. State: fixed.

**Found by** the model tester of backups.

**How it showed.** Guards on unchanged keys ended in conflicts after an import.

**Cause.** With the flag every row was written, with no comparison.

**Fix.** Each batch is compared first, and only missing and other values are written. Cost: one read for each batch.

**Test.** `TestOverwriteLeavesEqualKeysAlone`.
