# A node passed its budget with cgo, or with many clients

Area: memory and overload. State: fixed.

**Found by** reading the project's own records.

**How it showed.** With cgo a flood of 4 MiB values took nodes of 256 MiB to 275. A thousand clients with one save each took one to 272, and that test's budget had been doubled.

**Cause.** Once glibc has freed a large block, it keeps later ones in its threads' heaps. Each Go client's connection also kept the HTTP server's buffers, request and stack.

**Fix.** Builds with cgo fix glibc's threshold for `mmap` at 128 KiB, at the price of two system calls for each such block. The flood then reached 246 MiB at most in four runs. The handler returns after the upgrade, and the clients took 237 MiB.

Connections were [counted later](connections-outside-the-ledger.md).

**Test.** `TestTheBudgetHoldsInTheUsualBuildToo`, and `TestManyClientsThatEachSaveOnce` at 256 MiB again.
