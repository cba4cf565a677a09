# A reserve that was removed was not made again

Area: disk space. State: fixed.

**Found by** a model that read the code.

**How it showed.** In a test, `reserve/` was removed while the account ran, and stayed away. The account still counted on it. A removed `backing/` even counted as free twice.

**Cause.** The folders were listed only at the start.

**Fix.** Each survey lists them, and forgets the files that are gone. They are then made up like any that were spent.

**Test.** `TestFilesThatWereRemovedFromUnderTheNodeAreMadeAgain`.
