# More ways in which an import doubles, or is refused

Area: backups and archives. State: open.

**Found by** a model tester of the import's claims. The causes were only read, and none has a test yet.

| How it showed | Cause | In 0.8.0 |
|---|---|---|
| An import is killed after its claim. A retry of an expiring ID applies in the target, and the second run of the import brings the first payment too | `claimed` outranks `used` in `findHistories`, and `findSecondRuns` compares only named IDs | Yes |
| A default export of a partition that `restore --as` has filled is not judged | It has no line for an ID, and `Import` then takes it for plain keys. The export's first line should say which it is | Yes |
| After `accept-loss`, the same file brings back an item that the lost partition gave away as a guest | The claim went with the shard | Yes |
| After `accept-loss`, a home refuses its own current export | `historyBy` counts what the check has adopted. That also stops the row above in homes | No |
| An import that a partition's restore has undone is refused | `historyBy` counts the remnants | No |
| After `clear`, a finished import exits with 0 and stores nothing | Each batch replays | No |

The tester also read that an import which fails while it claims says "nothing was imported", and leaves its claims.

Nothing was tried, for lack of time. The claims stay, since the doubled items that they stop needed no fault.
