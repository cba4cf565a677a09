# An import brought a moved item back, and a second run of one payment

Area: backups and archives. State: fixed.

**Seen:** by a model tester. A realm was exported, a sword was given away, and a plain `import` made a second sword. And after `promote --accept-loss` a payment was delivered again, and the import of the old cluster's export brought its first run too. Both exited with 0.

**Cause:** the import only looked for keys with other values. It counted IDs with another outcome, and went on.

**Fix:** before it stores anything, an import with IDs refuses a named ID that both clusters have applied in different runs, and any change to a partition that has a history. `--merge` overrules both. A partition's copy goes only into an empty one, so it doubles only what the cluster's own run of an ID has paid to guests. It refuses that, unless it has `--split-commits`.

The first fix guessed the history from the keys, and a second model tester broke it: by a trade between the check and the store, and by selling a key that was alone in its batch. `--overwrite` also still gave spent gold back. Now [an import claims its partitions, and knows what it has stored](../import-claims.md).

**Test:** `TestAnImportRefusesWhatWouldExistTwice` and `TestAnImportStoresEachKeyOnceBesideTrades`. [More ways](import-still-doubles.md) were found later, and changed the rule again.

**Cost:** up to three cuts with a scan of the target's IDs, and about 50 bytes of memory for each named ID. The target keeps a named ID for each partition and each batch. An export needs `--merge` for any partition that is in use, even if no key is in both.
