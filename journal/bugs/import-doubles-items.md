# An import brought a moved item back, and a second run of one payment

Area: backups and archives. State: fixed.

**Seen:** by a model tester. A realm was exported, a sword was given away, and a plain `import` made a second sword. And after `promote --accept-loss` a payment was delivered again, and the import of the old cluster's export brought its first run too. Both exited with 0.

**Cause:** the import only looked for keys with other values. It counted IDs with another outcome, and went on.

**Fix:** before it stores anything, an import with IDs refuses a named ID that both clusters have applied in different runs, and a missing key in a partition that has changed. `--merge` overrules both. A partition's copy goes only into an empty one, so it doubles only what the cluster's own run of an ID has paid to guests. It refuses that, unless it has `--split-commits`.

An interrupted import must still run again. We thought of a row that marks an import in each partition, but that is new state, and outlives the import if the command is killed. The keys tell enough: an interruption leaves whole commits, and no key that the export lacks. They cannot tell a partition that has lost all of such a commit's keys and gained none, as one that was cleared. That must take the import, since it is how a lost partition comes back. An export with `--no-ids` looks like plain keys, and is not judged.

**Test:** `TestAnImportRefusesWhatWouldExistTwice`.

**Cost:** a cut and a scan of the target's named IDs, one more read for each partition, and about 50 bytes of memory for each named ID. `--overwrite` alone no longer skips the comparison of an export.
