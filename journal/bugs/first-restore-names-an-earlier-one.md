# A partition's first restore spoke of an earlier one

Area: backups and archives. State: fixed.

**Found by** a model tester. `restore --partition` said that an earlier restore had undone and listed more transactions, although there had been none.

**Cause.** It counted all since the time that it did not list. That includes a guest's parts which stay, because their homes had decided by then.

**Fix.** It counts only those that the restored state lacks.

**Test.** `TestPartitionsOfOneTimeHaveNoHalfOfACommit`. It costs nothing.
