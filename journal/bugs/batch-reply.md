# A batch's reply passed 16 MiB

Area: the gateway. State: fixed.

**Found by** the model tester of the clients, and the model tester of overloads.

**How it showed.** A client with the documented limit lost every answer of such a batch, also those of applied writes.

**Cause.** The limit looked at the answers that had gathered, without the new one and those being built.

**Fix.** Each answer takes its size from the reply's room before it is built, and a write before it is made. Every call has room for a failure. One that does not fit is retryable.

**Test.** `TestABatchsReplyKeepsToItsLimit`.
