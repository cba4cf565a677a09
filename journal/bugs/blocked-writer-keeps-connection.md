# The Go client kept a dead connection behind a blocked write

Area: clients. State: fixed.

**Found by** the model tester of the clients.

**How it showed.** Six players saved 1 MiB each with deadlines of 1.5 s, and their one connection went silent. In about half of the rounds every later save ended as retryable, and the client opened no new connection.

**Cause.** A node owed a sign of life only while calls were in flight, or if nothing had been heard since the last write *began*. A byte that arrived during a long write cleared the second condition, and the deadlines the first. The blocked write then kept later calls from being sent, so neither came back.

**Fix.** A node also owes one while a write is under way.

**Test.** `TestASilentConnectionIsReplacedWhileAWriteToItIsBlocked`, which fails without the fix.
