# A small commit of many moves copied all their values before it was found invalid

Area: memory and overload. State: fixed.

**Found by** the model tester of the clients.

**How it showed.** A commit of 5 kB that renamed 110 values of 400 kB took the head to 153 MiB of 128. With 26 values of 4 MB it came to 279 of 256. It was rightly invalid.

**Cause.** Each move read its value at once, and the limit of 16 MiB was checked only at the end. And each copy out of the tables reserved only its own size, where the ledger takes a call's total.

**Fix.** A move only notes where its bytes are. They are read at the end, for the values that remain, until the limit is passed. So no commit that was valid becomes invalid. A run reserves the sum of its copies. The finder's script now gives 128 MiB of 128 in two runs, and 226 of 256: a commit may still copy 16 MiB, for which the manual asks a larger budget.

Reading less ahead from the disk seemed to gain nothing, so I left it out. That was wrong: the script keeps its values in memory. The model tester of the fix moved 60 cold values of 1 MB, and saw 153 MiB. A call now reads 16 MiB ahead, where it read 48. That script then gave 130 and 127 MiB, and 106 for a commit that is refused, which had 141. So such a commit can still just pass the least budget, as a valid one of 16 MiB may.

Measured again at cb3c216, with cgo, in single runs: 110 values of 400 kB gave 117 MiB of 128, from the tables and from the disk. The 60 cold values of 1 MB gave 139. The manual asks 256 MiB for values of that size, and nothing was changed.

**Test.** `TestACommitThatMovesTooMuchReadsLittleMoreThanTheLimit`, `TestACommitReadsNoMoreAheadThanItCanMove` and `TestACommitReservesAllThatItCopiesOutOfTheTables` failed before. `TestOnlyTheMovedValuesThatRemainCount` pins what stays valid.
