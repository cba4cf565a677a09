# The advised retry of a kept ID paid twice

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** After `ErrUnknown` from `CommitAsync`, or `UNKNOWN` from another TypeScript client, the same `Txn` applied again once its ID had ended.

**Cause.** The retry got a new beginning. Only the blocking `Commit` told the `Txn` of its doubt, and TypeScript kept that in each client.

**Fix.** The `Txn` has both, until it gets another ID.

**Test.** `TestATxnKeepsTheBeginningAndTheDoubtOfCommitAsync`, and "a Txn takes its beginning and its doubt to any client".

**Cost.** One small allocation for each `Txn` that `CommitAsync` is given. `Reset` keeps it.
