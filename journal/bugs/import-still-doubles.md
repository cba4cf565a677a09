# More ways in which an import doubles, or is refused

Area: backups and archives. State: fixed with a limit.

A retry that leaves no key and no ID is still missed, and the two refusals stay.

**Found by** a model tester of the import's claims.

| How it showed | Cause | In 0.8.0 |
|---|---|---|
| An import is killed after its claim. A retry of an expiring ID applies in the target, and the second run of the import brings the first payment too | `claimed` outranks `used` in `findHistories`, and `findSecondRuns` compares only named IDs | Yes |
| A default export of a partition that `restore --as` has filled is not judged | It has no line for an ID, and `Import` then takes it for plain keys. The export's first line should say which it is | Yes |
| After `accept-loss`, the same file brings back an item that the lost partition gave away as a guest | The claim went with the shard | Yes |
| After `accept-loss`, a home refuses its own current export | `historyBy` counts what the check has adopted. That also stops the row above in homes | No |
| An import that a partition's restore has undone is refused | `historyBy` counts the remnants | No |
| After `clear`, a finished import exits with 0 and stores nothing | Each batch replays | No |

The tester also read that an import which fails while it claims says "nothing was imported", and leaves its claims.

**Fix.** [An export goes only into a new place](../import-claims.md), which is looked at again once it has the IDs. An export always has a line for an ID. An import succeeds only if it has stored each key or found it there, and a failed claim counts as unfinished.

The two refusals now follow from the rule, and say so: after a loss or an undone import, the cluster cannot show that the keys never left. Both take `--merge`.

**Tests,** each of which failed before: `TestARetryBetweenTwoRunsOfAnImportDoesNotPayTwice`, `TestAnExportOfKeysWithNoIDIsStillAnExport`, `TestAnImportDoesNotRefillALostPartition`, `TestAnImportRefusesAPartitionThatWasEmptiedLongAgo` and `TestAFinishedImportSucceedsAgainOnlyWhileItsKeysAreThere`.
