# A deleted key's name stayed on disk until its deadline

Area: storage. State: fixed.

**Found by** the model that built deadlines, as a limit of that design.

**How it showed.** A key with a lifetime of 1,000 hours was deleted, and the index of deadlines still had its name. The same held for a cleared partition, whose index kept its space.

**Cause.** A write does not read the row that it replaces, so it cannot find that row's items.

**Fix.** After a flush with deletes, and after a start, a pass over the index drops each item whose row the database lacks. Reading the old row at each delete would have missed the items of earlier renewals, and deletes by prefix.

**Cost.** A node with deadlines and deletes spends up to a fiftieth of one core on reading rows, so a pass over millions of deadlines takes from minutes to hours. A flush can wait about 10 ms for a step. No pass runs on a full disk. The format is unchanged.

**Test.** `TestADeletedKeyLeavesTheIndexOfDeadlines` and `TestALongIndexLosesItsOrphansAfterARestartAndItsOtherKeysExpire`.
