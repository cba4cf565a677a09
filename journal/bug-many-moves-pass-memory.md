# A small commit of many moves copied all their values before it was found invalid

**Found by** the model tester of the clients.

**How it showed.** A commit of 5 kB that renamed 110 values of 400 kB took the head to 153 MiB of 128. With 26 values of 4 MB it came to 279 of 256. It was rightly invalid.

**Cause.** Each move read its value at once, and the limit of 16 MiB was checked only at the end. And each copy out of the tables reserved only its own size, where the ledger takes a call's total.

**Fix.** A move only notes where its bytes are. They are read at the end, for the values that remain, until the limit is passed. So no commit that was valid becomes invalid. A run reserves the sum of its copies. The finder's script now gives 128 MiB of 128 in two runs, and 226 of 256: a commit may still copy 16 MiB, for which the manual asks a larger budget. Reading less ahead from the disk gave 122 to 127, which is no clear gain, so I took that out again.

**Test.** `TestACommitThatMovesTooMuchReadsLittleMoreThanTheLimit` and `TestACommitReservesAllThatItCopiesOutOfTheTables` failed before. `TestOnlyTheMovedValuesThatRemainCount` pins what stays valid.
