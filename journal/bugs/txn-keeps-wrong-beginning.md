# A Go `Txn` kept the wrong beginning

Area: clients. State: fixed.

**Found by** a model tester.

**How it showed.** With a clock 65 s ahead, one `Txn` paid twice. And one that `CommitAsync` had seen turned away was too old for ever once its keep had passed.

**Cause.** A commit that began again and was applied left the `Txn` its first beginning, which lay after the ID's end. An asynchronous commit reported only doubt, so the `Txn` had to assume that it had been answered.

**Fix.** Each commit of a named ID, of either kind, gives its `Txn` its last beginning and what it has met.

**Cost.** One uncontended lock for each asynchronous commit of a named ID.

**Test.** `TestATxnBeginsAgainUntilItIsAnsweredAndKeepsThatBeginning`.
